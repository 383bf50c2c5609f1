package promises

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

func judged(t *testing.T, r Record) *Verdict {
	t.Helper()
	v, err := Judge(r)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestSoundRecordsPass(t *testing.T) {
	for _, faults := range []bool{false, true} {
		v := judged(t, sound(faults).record())
		if v.Err() != nil || !v.Published || v.Rows != 10 || v.Saved != 2 {
			t.Errorf("with faults %t: %v\n%v", faults, v, v.Err())
		}
	}
}

func TestAShuffleMustReceiveWhatItSends(t *testing.T) {
	for received, sums := range map[int]bool{5: true, 6: false} {
		s := sound(false)
		s.shuffle(s.entries, received)
		v := judged(t, s.record())
		if slices.ContainsFunc(v.Violations, func(broken Violation) bool { return broken.Rule == Coverage }) == sums {
			t.Errorf("with %d rows received, the verdict is %v", received, v.Err())
		}
	}
}

func TestARoundsInputMayBeReadOnlyUntilEveryRankHasLeftIt(t *testing.T) {
	for _, after := range []time.Duration{-time.Millisecond, time.Millisecond} {
		s := sound(false)
		read := *s.find("get", "a.parquet")
		read.Start = s.event("began").Time.Add(after)
		read.End = read.Start
		s.requests = append(s.requests, read)
		if err := judged(t, s.record()).Err(); (err != nil) != (after > 0) {
			t.Errorf("for a read %v after the last rank began the next round, the verdict is %v", after, err)
		}
	}
}

func TestClocksOfDifferentFilesNeedNotAgree(t *testing.T) {
	s := sound(true)
	r := s.record()
	r.Events = make([][]Event, 3)
	for _, e := range s.events {
		machine := 2
		if e.Role == "worker" {
			machine = e.Rank
		}
		e.Time = e.Time.Add([]time.Duration{time.Hour, -time.Hour, 0}[machine])
		r.Events[machine] = append(r.Events[machine], e)
	}
	if err := judged(t, r).Err(); err != nil {
		t.Error(err)
	}

	r.Events = r.Events[1:]
	if judged(t, r).Err() == nil {
		t.Error("a machine's events are missing, and it is not noticed")
	}
	r.Lossy = true
	if v := judged(t, r); v.Err() != nil || v.Unwitnessed == 0 {
		t.Errorf("a lossy record: %v\n%v", v, v.Err())
	}
}

func TestDoctoredRecordsAreCaught(t *testing.T) {
	const lastSave = 4
	replaced := Holder{1, 1<<32 | 2}
	early := time.Unix(1e9, 0)
	stray := &fstest.MapFile{Data: []byte("rows")}
	cases := []struct {
		name   string
		rule   Rule
		doctor func(*fakeRecord)
	}{
		{"a stray file", Manifest, func(s *fakeRecord) { s.files["more.parquet"] = stray }},
		{"a staged file that a glob would find", Manifest, func(s *fakeRecord) { s.files["_lockstep/staged/x.parquet"] = stray }},
		{"a file gone", Manifest, func(s *fakeRecord) { delete(s.files, partName(0)) }},
		{"a file altered", Manifest, func(s *fakeRecord) { s.files[partName(0)].Data = []byte("Rows") }},
		{"a wrong count", Manifest, func(s *fakeRecord) {
			s.files[successKey].Data = bytes.Replace(s.files[successKey].Data, []byte(":10"), []byte(":11"), 1)
		}},
		{"success without a commit", Manifest, func(s *fakeRecord) { s.rewrite(lastSave, `"commit":true`, `"commit":false`) }},
		{"success reported without _SUCCESS", Outcome, func(s *fakeRecord) { delete(s.files, successKey) }},
		{"failure without a reason", Outcome, func(s *fakeRecord) { s.event("ended").Detail = []byte(`{"status": "failed"}`) }},
		{"a batch lost", Conservation, func(s *fakeRecord) { s.rewrite(2, `"Digest":"8"`, `"Digest":"9"`) }},
		{"a byte lost", Conservation, func(s *fakeRecord) { s.rewrite(2, `"Bytes":10,"Digest":"8"}`, `"Bytes":9,"Digest":"8"}`) }},
		{"a file without its seal", Coverage, func(s *fakeRecord) { s.rewrite(lastSave, `"seals"`, `"dropped"`) }},
		{"a seal without its file", Coverage, func(s *fakeRecord) { s.rewrite(lastSave, `"files"`, `"dropped"`) }},
		{"rows that are left and never done", Coverage, func(s *fakeRecord) {
			s.rewrite(lastSave, `"files"`, `"dropped"`)
			s.rewrite(lastSave, `"seals"`, `"dropped"`)
		}},
		{"two seals that overlap", Coverage, func(s *fakeRecord) {
			s.note(lastSave, 0, unitsOf(0, 5), unitsOf(0, 6), `"Read": 5`, `"Read": 6`, `"Matched": 5`, `"Matched": 6`)
		}},
		{"a seal of rows that its share lacks", Coverage, func(s *fakeRecord) { s.note(lastSave, 0, `"Share": 0`, `"Share": 1`) }},
		{"a seal of a rank's rows that names a share beyond the ranks", Coverage, func(s *fakeRecord) { s.note(lastSave, 0, `"Share": 0`, `"Share": 9`) }},
		{"a seal that is only a hint", Coverage, func(s *fakeRecord) { s.note(lastSave, 0, `"Share"`, `"Says": "weighed", "Share"`) }},
		{"a seal of more rows than its prefix has", Coverage, func(s *fakeRecord) { s.note(lastSave, 0, `"Written": 5`, `"Written": 6`) }},
		{"buckets that are joined twice", Coverage, func(s *fakeRecord) { s.shuffle(lastSave, 5, unitsOf(5, 5), unitsOf(4, 5)) }},
		{"a prefix that was never sealed", Durability, func(s *fakeRecord) { s.event("sealed").Checkpoint[0].Size++ }},
		{"a seal of a later worker", Staleness, func(s *fakeRecord) {
			s.rewrite(lastSave, fmt.Sprint(`"Incarnation":`, s.holders[0].Incarnation), fmt.Sprint(`"Incarnation":`, s.holders[1].Incarnation))
		}},
		{"another rank's rows done", Coverage, func(s *fakeRecord) { s.rewrite(2, encode(shareOf(1)), encode(shareOf(0))) }},
		{"another rank's rows done by other numbers", Coverage, func(s *fakeRecord) {
			s.rewrite(2, encode(shareOf(1)), encode([]byte(strings.Replace(string(shareOf(1)), `"From"`, `"Base": 1, "From"`, 1))))
		}},
		{"rows past a file's end done", Coverage, func(s *fakeRecord) {
			s.rewrite(2, encode(shareOf(1)), encode([]byte(strings.Replace(string(shareOf(1)), `"From"`, `"Base": -1, "From"`, 1))))
		}},
		{"rows of two files done by the same numbers", Coverage, func(s *fakeRecord) {
			s.rewrite(2, encode(shareOf(1)), encode(bytes.Replace(shareOf(0), []byte("b.parquet"), []byte("a.parquet"), 1)))
		}},
		{"rows of a file that is no input done", Coverage, func(s *fakeRecord) {
			s.rewrite(2, encode(shareOf(1)), encode(bytes.Replace(shareOf(1), []byte("b.parquet"), []byte("c.parquet"), 1)))
		}},
		{"a file past the last bucket", Coverage, func(s *fakeRecord) { s.rename(lastSave, "05-00001", "11-00001") }},
		{"rows past the table's end done", Coverage, func(s *fakeRecord) {
			s.rewrite(2, encode(shareOf(1)), encode(shareOf(2)))
			s.shuffle(lastSave, 5)
		}},
		{"fewer rows done than given", Coverage, func(s *fakeRecord) { s.note(lastSave, 1, `"Read": 5`, `"Read": 4`) }},
		{"a file out of its place", Coverage, func(s *fakeRecord) { s.rename(lastSave, "05-00001", "04-00001") }},
		{"a report that cannot be read", Coverage, func(s *fakeRecord) { s.rewrite(lastSave, encode(asCBOR("{}")), encode(asCBOR("[]"))) }},
		{"a worker publishes", Publication, func(s *fakeRecord) { s.find("complete", "part").Start = early }},
		{"a dead worker's upload completed", Publication, func(s *fakeRecord) { s.request(Request{Op: "complete", Key: partName(0), UploadID: "other"}) }},
		{"_SUCCESS before a file", Publication, func(s *fakeRecord) { s.find("complete", "part").End = s.tick() }},
		{"_SUCCESS not staged", Publication, func(s *fakeRecord) { s.find("complete", successKey).Op = "put" }},
		{"_SUCCESS staged after the claim was read", Publication, func(s *fakeRecord) { s.find("part", successKey).End = s.find("get", claimKey).End }},
		{"files published before the claim was read", Publication, func(s *fakeRecord) { s.find("complete", "part").Start = s.find("get", claimKey).Start }},
		{"a checkpoint that is not the job's", Manifest, func(s *fakeRecord) { s.rewrite(lastSave, statePrefix, "_lockstep/state/") }},
		{"another job's claim", Manifest, func(s *fakeRecord) { s.put(claimPrefix+"00000002.json", `{"job": "00000000000000cd"}`) }},
		{"a claim written unconditionally", Fence, func(s *fakeRecord) { s.find("put", claimKey).IfNoneMatch = false }},
		{"a log begun with no claim", Fence, func(s *fakeRecord) { s.find("put", claimKey).End = s.tick() }},
		{"a file deleted", Publication, func(s *fakeRecord) { s.request(Request{Op: "delete", Key: partName(1)}) }},
		{"an input written", Publication, func(s *fakeRecord) { s.request(Request{Op: "put", Key: "in/a.parquet"}) }},

		{"a gap in the log", LogOrder, func(s *fakeRecord) { delete(s.files, logKey(2)) }},
		{"a damaged entry", LogOrder, func(s *fakeRecord) { s.files[logKey(2)].Data[20] ^= 1 }},
		{"a round saved twice", LogOrder, func(s *fakeRecord) { s.rewrite(lastSave, `"round":2`, `"round":1`) }},
		{"the log cleaned up", LogOrder, func(s *fakeRecord) { s.request(Request{Op: "delete-many", Body: deletion(logKey(1))}) }},
		{"an unconditional write", Fence, func(s *fakeRecord) { s.find("put", logKey(2)).IfNoneMatch = false }},
		{"an entry overwritten", Fence, func(s *fakeRecord) { s.find("put", logKey(2)).Body = "other" }},
		{"a fenced coordinator saves", Fence, func(s *fakeRecord) { s.event("saved").Epoch = 1 }},
		{"saved before the state is stored", Durability, func(s *fakeRecord) { s.find("put", statePrefix).End = s.tick() }},
		{"saved before a file is stored", Durability, func(s *fakeRecord) { s.find("part", "part").End = s.tick() }},
		{"saved although a write failed", Durability, func(s *fakeRecord) { s.find("part", "part").Status = 500 }},
		{"a checkpoint that nobody made", Durability, func(s *fakeRecord) { s.event("finished").Kind = "stepped" }},
		{"another checkpoint than was made", Durability, func(s *fakeRecord) { s.event("finished").Checkpoint = nil }},
		{"a takeover forgets a round", Resumption, func(s *fakeRecord) { s.event("took_over").Round = 0 }},
		{"a saved round run again", Resumption, func(s *fakeRecord) { s.event("opened").Round = 1 }},
		{"another rank's state restored", Resumption, func(s *fakeRecord) { s.event("restored").Checkpoint = s.state[:1] }},
		{"state deleted in mid-job", Resumption, func(s *fakeRecord) { s.find("delete-many", "").Start = early }},

		{"a round opened early", Barrier, func(s *fakeRecord) { s.coordinator(Event{Kind: "opened", Attempt: Attempt{Round: 4}}) }},
		{"a round begun early", Barrier, func(s *fakeRecord) { s.event("began").Time = early }},
		{"a round begun unbidden", Barrier, func(s *fakeRecord) { s.event("opened").Kind = "progress" }},
		{"output written early", Barrier, func(s *fakeRecord) { s.find("part", "part").Start = early }},
		{"the other table's file of the same name read", ReadAhead, func(s *fakeRecord) {
			*s = *sound(false)
			s.find("get", "a.parquet").Key = "in/other/a.parquet"
		}},
		{"input read early", ReadAhead, func(s *fakeRecord) {
			*s = *sound(false)
			s.find("get", "a.parquet").Key = "in/b.parquet"
		}},

		{"a batch of an older round", Staleness, func(s *fakeRecord) { s.event("used").Stamp.Round = 1 }},
		{"a batch of a replaced worker", Staleness, func(s *fakeRecord) { s.worker(0, 2, Event{Kind: "used", Peer: replaced, Stamp: Attempt{Round: 2}}) }},
		{"a batch of an unknown worker", Staleness, func(s *fakeRecord) { s.event("used").Peer.Incarnation += 9 }},
		{"a replaced worker's checkpoint", Staleness, func(s *fakeRecord) { s.event("accepted").Holder = replaced }},
		{"the checkpoint of one whom an earlier coordinator replaced", Staleness, func(s *fakeRecord) {
			saved := *s.event("saved")
			*s.event("saved") = Event{Kind: "adopted", Role: saved.Role, Job: saved.Job, Epoch: saved.Epoch, Holder: Holder{0, 1<<32 | 9}}
			s.coordinator(saved)
		}},
		{"two holders", SingleHolder, func(s *fakeRecord) { s.event("evicted").Kind = "progress" }},
		{"one incarnation twice", SingleHolder, func(s *fakeRecord) { s.worker(1, 0, Event{Kind: "started"}) }},
		{"a replaced worker admitted again", SingleHolder, func(s *fakeRecord) {
			s.coordinator(Event{Kind: "evicted", Holder: s.holders[1]})
			s.coordinator(Event{Kind: "adopted", Holder: replaced})
		}},

		{"saved with a rank missing", EveryRankHere, func(s *fakeRecord) { s.event("accepted").Kind = "progress" }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := sound(true)
			c.doctor(s)
			v := judged(t, s.record())
			if !slices.ContainsFunc(v.Violations, func(broken Violation) bool { return broken.Rule == c.rule }) {
				t.Errorf("the rule %q holds; the verdict is %v", c.rule, v.Err())
			}
		})
	}
}

func TestAResumeNeedsItsOwnStateAndEveryRanksMilestone(t *testing.T) {
	for name, doctor := range map[string]func(s *fakeRecord, resumed *Event){
		"":                           func(*fakeRecord, *Event) {},
		"another rank's state":       func(s *fakeRecord, e *Event) { e.Checkpoint[0].Key = statePrefix + "0/2.0-1-1" },
		"an earlier round's state":   func(s *fakeRecord, e *Event) { e.Checkpoint[0].Key = s.state[1].Key },
		"other bytes":                func(s *fakeRecord, _ *Event) { s.event("passed").Checkpoint = []Object{{}} },
		"a rank has not passed":      func(s *fakeRecord, _ *Event) { s.event("passed").Kind = "progress" },
		"a replaced worker passes":   func(s *fakeRecord, _ *Event) { s.event("passed").Incarnation = 1<<32 | 2 },
		"a rank passes later":        func(s *fakeRecord, _ *Event) { s.event("passed").Time = s.tick() },
		"a state that is not stored": func(s *fakeRecord, _ *Event) { s.find("put", "/1/2.0-").Status = 500 },
		"a state that is dropped":    func(s *fakeRecord, _ *Event) { s.event("finished").Checkpoint = nil },
	} {
		s := sound(true)
		round := Attempt{Round: 2}
		s.events = s.events[:slices.IndexFunc(s.events, func(e Event) bool { return e.Kind == "saved" && e.Round == 2 })]
		for rank, holder := range s.holders {
			state := Object{Key: fmt.Sprintf("%s%d/2.0-1-1", statePrefix, rank)}
			s.request(Request{Op: "put", Key: state.Key})
			s.coordinator(Event{Kind: "passed", Attempt: round, Holder: holder, Checkpoint: []Object{state}})
		}
		state := s.event("passed").Checkpoint
		s.event("finished").Checkpoint = append(s.event("finished").Checkpoint, state...)
		s.worker(1, 2, Event{Kind: "resumed", Checkpoint: state})
		doctor(s, s.event("resumed"))
		v := judged(t, s.record())
		if broken := slices.ContainsFunc(v.Violations, func(v Violation) bool { return v.Rule == Milestone }); broken != (name != "") {
			t.Errorf("%q: the verdict is %v", name, v.Err())
		}
	}
}

func TestSharesNoCodeWithTheSystem(t *testing.T) {
	list, err := exec.Command("go", "list", "-deps", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(list)) {
		if strings.HasPrefix(name, "lockstep") && !strings.HasPrefix(name, "lockstep/test/promises") {
			t.Errorf("the checker imports %s", name)
		}
	}
}

func TestARollbackNeedsALossInTheRoundThatItGoesBackTo(t *testing.T) {
	for name, c := range map[string]struct {
		from    int
		damaged bool
		broken  Rule
	}{
		"a file that was lost":     {2, true, ""},
		"a file that was not lost": {2, false, Resumption},
		"further than it must":     {1, true, LogOrder},
	} {
		t.Run(name, func(t *testing.T) {
			s := sound(false)
			delete(s.files, successKey)
			s.append("redo", map[string]any{"round": 3, "from": c.from, "lost": partName(0)})
			v := judged(t, Record{Output: Files{s.files}, Damaged: map[string]bool{partName(0): c.damaged}})
			if c.broken == "" && (v.Err() != nil || v.Saved != 1) || c.broken != "" && (v.Err() == nil || v.Violations[0].Rule != c.broken) {
				t.Errorf("%v\n%v", v, v.Err())
			}
		})
	}
}

func TestAnOverwriteMustRemoveSuccessAndThenTheOldFiles(t *testing.T) {
	const old = "old.parquet"
	for name, c := range map[string]struct {
		// The deletions come just before the first request of these kinds.
		success, file string
		sound         bool
	}{
		"in order":                        {"get", "complete", true},
		"_SUCCESS before the commit":      {"put", "complete", false},
		"a file under the old _SUCCESS":   {"complete", "get", false},
		"a file under the new _SUCCESS":   {"get", "delete-many", false},
		"new files under an old _SUCCESS": {"delete-many", "delete-many", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := sound(false)
			for key, op := range map[string]string{successKey: c.success, old: c.file} {
				next := s.find(op, map[string]string{"get": claimKey}[op])
				at := next.Start.Add(-time.Nanosecond)
				s.requests = append(s.requests, Request{Op: "delete", Key: testPrefix + key, Start: at, End: at, Status: 204})
			}
			record := s.record()
			record.Replaced = []string{old}
			if err := judged(t, record).Err(); (err == nil) != c.sound {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}

func TestATrialMayOnlyAskAboutTheEarlierOutputOnceTheJobHasCommitted(t *testing.T) {
	const old = "old.parquet"
	for name, c := range map[string]struct {
		trial        Request
		early, sound bool
	}{
		"one that is refused":     {trial: Request{Op: "trial", Key: testPrefix + old, Status: 412}, sound: true},
		"a batch":                 {trial: Request{Op: "trial-many", Body: deletion(old), Status: 200}, sound: true},
		"a spare that is removed": {trial: Request{Op: "trial", Key: testPrefix + statePrefix + "spare-1", Status: 204}, sound: true},
		"a file that is removed":  {trial: Request{Op: "trial", Key: testPrefix + old, Status: 204}},
		"before the commit":       {trial: Request{Op: "trial", Key: testPrefix + old, Status: 412}, early: true},
		"of an input":             {trial: Request{Op: "trial", Key: "in/a.parquet", Status: 412}},
		"of the log":              {trial: Request{Op: "trial-many", Body: deletion(logKey(1)), Status: 200}},
	} {
		t.Run(name, func(t *testing.T) {
			s := sound(false)
			add := func(r Request, next *Request, lead time.Duration) {
				r.Start, r.End = next.Start.Add(-lead), next.Start.Add(-lead)
				s.requests = append(s.requests, r)
			}
			if c.early {
				add(c.trial, s.find("put", ""), 2)
			} else {
				add(c.trial, s.find("get", claimKey), 2)
			}
			add(Request{Op: "delete", Key: testPrefix + successKey, Status: 204}, s.find("get", claimKey), 1)
			add(Request{Op: "delete", Key: testPrefix + old, Status: 204}, s.find("complete", ""), 1)
			record := s.record()
			record.Replaced = []string{old}
			if err := judged(t, record).Err(); (err == nil) != c.sound {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}

func TestOnlyTheDecoyOfAReplacedFileMayBeDeletedBesideIt(t *testing.T) {
	for key, want := range map[string]bool{
		"day=1/part-00000-0001-0-0000000000000000-depth1.parquet": true,
		"day=2/part-00000-0001-0-0000000000000000-depth1.parquet": false,
		"day=1/part-00000-0001-0-00000000000000ab-depth1.parquet": false,
		"day=1/part-00000-0001-0-00000000000000cd-depth1.parquet": false,
	} {
		j := judge{Record: Record{Replaced: []string{"day=1/part-00000-0001-0-00000000000000ab-depth1.parquet"}}}
		if j.isDecoy(key) != want {
			t.Errorf("%s is a decoy: %v", key, !want)
		}
	}
}

func TestSuccessOverWithdrawnFilesIsCaught(t *testing.T) {
	s := sound(false)
	s.append("redo", map[string]any{"round": 3, "from": 2, "lost": partName(0)})
	if v := judged(t, Record{Output: Files{s.files}, Damaged: map[string]bool{partName(0): true}}); v.Err() == nil || v.Violations[0].Rule != Manifest {
		t.Errorf("the verdict is %v", v.Err())
	}
}

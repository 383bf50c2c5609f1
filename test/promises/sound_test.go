package promises

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing/fstest"
	"time"

	"github.com/fxamacker/cbor/v2"
)

const (
	testJob     = "00000000000000ab"
	testPrefix  = "out/"
	claimKey    = claimPrefix + "00000001.json"
	statePrefix = "_lockstep/" + testJob + "/state/"
)

func logKey(n int) string { return keysOf(claimKey, testJob).logKey(n) }

// fakeRecord is a record that a test can doctor. Its clock ticks once for each
// event or request.
type fakeRecord struct {
	now      time.Time
	events   []Event
	requests []Request
	files    fstest.MapFS
	entries  int
	epoch    int
	holders  [2]Holder
	state    [2]Object
	output   []map[string]any
}

// sound returns the record of a job of two ranks that keeps its promises. Round
// 1 makes state and round 2 output. With faults, round 2 loses its coordinator
// and rank 1.
func sound(faults bool) *fakeRecord {
	s := &fakeRecord{now: time.Unix(1e9, 0), files: fstest.MapFS{}}
	s.put(claimKey, encode(map[string]any{"number": 1, "job": testJob}))
	s.takeOver(0, "next", planOf("a.parquet"))
	s.admit(0, 1)
	s.admit(1, 2)
	s.round(1, "a.parquet")
	s.save(1, planOf("b.parquet"))
	if faults {
		s.takeOver(1)
		s.coordinator(Event{Kind: "adopted", Holder: s.holders[0]})
		s.coordinator(Event{Kind: "adopted", Holder: s.holders[1]})
		s.coordinator(Event{Kind: "evicted", Holder: s.holders[1]})
		s.admit(1, 1)
		s.worker(0, 2, Event{Kind: "fencing", Peer: s.holders[1]})
		s.worker(1, 2, Event{Kind: "restored", Checkpoint: s.state[1:]})
	}
	s.round(2, "b.parquet")
	s.save(2, map[string]any{"commit": true})
	s.coordinator(Event{Kind: "committed", Attempt: Attempt{Round: 2}, Entry: s.entries})
	s.request(Request{Op: "part", Key: successKey, UploadID: "success", Part: 1})
	s.request(Request{Op: "get", Key: claimKey})
	for rank := range s.holders {
		s.request(Request{Op: "complete", Key: partName(rank), UploadID: fmt.Sprint("upload", rank)})
		s.files[partName(rank)] = &fstest.MapFile{Data: []byte("rows")}
	}
	s.request(Request{Op: "complete", Key: successKey, UploadID: "success"})
	s.files[successKey] = &fstest.MapFile{Data: []byte(encode(map[string]any{"job": testJob, "rows": 10, "files": s.output}))}
	s.coordinator(Event{Kind: "published"})
	s.request(Request{Op: "delete-many", Body: deletion(s.state[0].Key)})
	s.coordinator(Event{Kind: "ended", Detail: []byte(`{"status": "succeeded", "rows_out": 10, "rounds_saved": 2}`)})
	return s
}

func encode(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}

func hash(text string) string {
	h, _ := hashOf(strings.NewReader(text))
	return h
}

func withHash(entry string) string { return fmt.Sprintf(`{"hash":%q,"entry":%s}`, hash(entry), entry) }

func partName(rank int) string {
	return fmt.Sprintf("part-at%019d-%05d-0002-0-%s.parquet", 5*rank, rank, testJob)
}

func deletion(key string) string {
	return "<Delete><Object><Key>" + testPrefix + key + "</Key></Object></Delete>"
}

func planOf(input string) map[string]any {
	shares := [][]byte{[]byte(`{"Morsels": [[{"Pieces": [{"url": "s3://bucket/in/` + input + `"}]}]]}`), []byte(`{}`)}
	action := "fill"
	if input == "b.parquet" {
		for rank := range shares {
			shares[rank], action = shareOf(rank), "scan"
		}
	}
	return map[string]any{"common": fmt.Appendf(nil, `{"Query": {"Tables": [{"Rows": 1}, {"Rows": 10}]}, "Work": [{"Action": %q}]}`, action), "shares": shares}
}

// shareOf is a rank's share of round 2.
func shareOf(rank int) []byte {
	return fmt.Appendf(nil, `{"Morsels": [[{"Pieces": [{"url": "s3://bucket/in/b.parquet", "From": %d, "To": %d}]}]]}`, 5*rank, 5*rank+5)
}

// noteOf is that of a rank's seal in round 2.
func noteOf(rank int) string {
	return fmt.Sprintf(`{"Share": %d, "Units": %q, "Read": 5, "Written": 5, "Outcomes": {"Matched": %d, "Unmatched": %d}}`, rank, unitsOf(5*rank, 5), 5-rank, rank)
}

func unitsOf(from, n int) string {
	return base64.RawStdEncoding.EncodeToString([]byte{byte(from), byte(n)})
}

// asCBOR encodes a report that is given as JSON. What is no report becomes an empty list.
func asCBOR(report string) []byte {
	var value any = []int{}
	if r := new(result); json.Unmarshal([]byte(report), r) == nil {
		value = r
	}
	data, _ := cbor.Marshal(value) // Both types can be encoded.
	return data
}

func (s *fakeRecord) tick() time.Time {
	s.now = s.now.Add(time.Second)
	return s.now
}

func (s *fakeRecord) coordinator(e Event) {
	e.Time, e.Role, e.Job, e.Epoch = s.tick(), "coordinator", testJob, s.epoch
	s.events = append(s.events, e)
}

func (s *fakeRecord) worker(rank, round int, e Event) {
	e.Time, e.Role, e.Job, e.Holder, e.Round = s.tick(), "worker", testJob, s.holders[rank], round
	s.events = append(s.events, e)
}

func (s *fakeRecord) request(r Request) {
	r.Start, r.End, r.Status = s.tick(), s.tick(), 200
	if !strings.HasPrefix(r.Key, "in/") {
		r.Key = testPrefix + r.Key
	}
	s.requests = append(s.requests, r)
}

func (s *fakeRecord) put(key, body string) {
	s.request(Request{Op: "put", Key: key, Body: body, IfNoneMatch: true})
	s.files[key] = &fstest.MapFile{Data: []byte(body)}
}

func (s *fakeRecord) append(fields ...any) {
	s.entries++
	entry := map[string]any{"number": s.entries, "job": testJob}
	for pair := range slices.Chunk(fields, 2) {
		entry[pair[0].(string)] = pair[1]
	}
	s.put(logKey(s.entries), withHash(encode(entry)))
}

func (s *fakeRecord) takeOver(saved int, fields ...any) {
	s.append(append(fields, "takeover", map[string]int{"ranks": 2})...)
	s.epoch = s.entries
	s.coordinator(Event{Kind: "took_over", Attempt: Attempt{Round: saved}, Entry: s.entries})
}

func (s *fakeRecord) admit(rank int, n uint64) {
	s.holders[rank] = Holder{rank, uint64(s.epoch)<<32 | n}
	s.coordinator(Event{Kind: "admitted", Holder: s.holders[rank]})
	s.worker(rank, 0, Event{Kind: "started"})
}

func (s *fakeRecord) round(round int, input string) {
	attempt := Attempt{Round: round}
	s.coordinator(Event{Kind: "opened", Attempt: attempt})
	for rank := range s.holders {
		s.worker(rank, round, Event{Kind: "began"})
	}
	s.request(Request{Op: "get", Key: "in/" + input})
	for rank, holder := range s.holders {
		s.worker(rank, round, Event{Kind: "used", Peer: s.holders[1-rank], Stamp: attempt})
		if round == 1 {
			s.state[rank] = Object{fmt.Sprintf("%s%d/1.0-1-1", statePrefix, rank), 5, hash("state")}
			s.request(Request{Op: "put", Key: s.state[rank].Key})
		} else {
			s.request(Request{Op: "part", Key: partName(rank), UploadID: fmt.Sprint("upload", rank), Part: 1, Sent: 4})
			s.worker(rank, round, Event{Kind: "sealed", Checkpoint: []Object{{partName(rank), 4, hash("rows")}}})
			s.output = append(s.output, map[string]any{"name": partName(rank), "rows": 5, "bytes": 4, "hash": hash("rows")})
		}
		made := []Object{s.state[rank]}
		s.worker(rank, round, Event{Kind: "finished", Checkpoint: made})
		s.coordinator(Event{Kind: "accepted", Attempt: attempt, Holder: holder, Checkpoint: made})
	}
}

func (s *fakeRecord) save(round int, next map[string]any) {
	var checkpoints []map[string]any
	for rank, holder := range s.holders {
		c := map[string]any{
			"incarnation": holder.Incarnation, "state": map[string]Object{"table": s.state[rank]},
			"sent": totals{1, 10, uint64(7 + rank)}, "received": totals{1, 10, uint64(8 - rank)}, "report": asCBOR(`{}`),
		}
		if round == 2 {
			c["seals"] = []seal{{holder.Incarnation, []byte(noteOf(rank)), []string{partName(rank)}}}
			c["files"] = []stagedFile{{Object{partName(rank), 4, hash("rows")}, fmt.Sprint("upload", rank, " mark"), 5, false}}
		}
		checkpoints = append(checkpoints, c)
	}
	s.append("save", map[string]any{"round": round, "checkpoints": checkpoints}, "next", next)
	s.coordinator(Event{Kind: "saved", Attempt: Attempt{Round: round}, Entry: s.entries})
}

func (s *fakeRecord) record() Record {
	inputs := map[string]int64{"s3://bucket/in/a.parquet": 5, "s3://bucket/in/b.parquet": 10}
	return Record{Events: [][]Event{s.events}, Requests: [][]Request{s.requests}, Output: Files{s.files}, Prefix: testPrefix, InputRows: inputs}
}

// event returns the last event of a kind.
func (s *fakeRecord) event(kind string) *Event {
	for i, e := range slices.Backward(s.events) {
		if e.Kind == kind {
			return &s.events[i]
		}
	}
	panic("no event " + kind)
}

// find returns the first request of a kind with a key that has part in it.
func (s *fakeRecord) find(op, part string) *Request {
	return &s.requests[slices.IndexFunc(s.requests, func(r Request) bool { return r.Op == op && strings.Contains(r.Key, part) })]
}

// rewrite changes a log entry as if it had always been so.
func (s *fakeRecord) rewrite(n int, old, changed string) {
	var envelope struct{ Entry json.RawMessage }
	_ = json.Unmarshal(s.files[logKey(n)].Data, &envelope)
	text := withHash(strings.Replace(string(envelope.Entry), old, changed, 1))
	s.files[logKey(n)].Data, s.find("put", logKey(n)).Body = []byte(text), text
}

// note changes that of a rank's seal in the save that is entry n.
func (s *fakeRecord) note(n, rank int, changes ...string) {
	s.rewrite(n, encode([]byte(noteOf(rank))), encode([]byte(strings.NewReplacer(changes...).Replace(noteOf(rank)))))
}

// shuffle makes round 2, whose save is entry n, a shuffle in which each rank sends 5 rows and receives so many.
func (s *fakeRecord) shuffle(n, received int, changes ...string) {
	common := planOf("b.parquet")["common"].([]byte)
	s.rewrite(2, encode(common), encode([]byte(strings.Replace(string(common), `"scan"`, fmt.Sprintf(`"fill"}, {"Action": "load", "Buckets": %q`, unitsOf(0, 10)), 1))))
	for rank := range s.holders {
		s.note(n, rank, append(changes, `"Share"`, fmt.Sprintf(`"Work": 1, "Sent": 5, "Received": %d, "Share"`, received))...)
		s.rename(n, "part-at", "part-") // Its files have no place in the table.
	}
}

// rename changes the name of a file in the save that is entry n, and in its seal.
func (s *fakeRecord) rename(n int, old, changed string) {
	s.rewrite(n, old, changed)
	s.rewrite(n, old, changed)
}

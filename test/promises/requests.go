package promises

import (
	"encoding/xml"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// storeTimeline is when each object was in the store, according to one file of requests.
// Keys are within the output location.
type storeTimeline struct {
	// asked is when the first write of an object that succeeded was sent, and
	// there is when an answer first showed the object to exist.
	asked, there map[string]time.Time
	// gone is when a deletion of an object was first answered.
	gone map[string]time.Time
	// parts is when each part of an upload was first stored, and its size.
	parts map[string]map[int]Request
	// claimReads are the requests that found the job's claim.
	claimReads []Request
}

func earliest(times map[string]time.Time, key string, t time.Time) {
	if old, ok := times[key]; !ok || t.Before(old) {
		times[key] = t
	}
}

// by reports whether key was known to exist at t.
func (l *storeTimeline) by(key string, t time.Time) bool {
	there, ok := l.there[key]
	return ok && !there.After(t)
}

// checkRequests judges each file by itself. What is absent from one counts
// against the job only if it is the only one, and so saw every request.
func (j *judge) checkRequests() {
	for _, requests := range j.Requests {
		requests = j.oneKeyEach(requests)
		l := &storeTimeline{asked: map[string]time.Time{}, there: map[string]time.Time{}, gone: map[string]time.Time{}, parts: map[string]map[int]Request{}}
		for _, r := range requests {
			if key, ours := strings.CutPrefix(r.Key, j.Prefix); ours && r.succeeded() {
				l.note(key, r)
				if r.Op == "get" && key == j.claimKey {
					l.claimReads = append(l.claimReads, r)
				}
			}
		}
		for _, r := range requests {
			j.checkRequest(l, r)
			j.checkOverwrite(l, r)
		}
		j.checkDurable(l)
		j.checkReadAhead(l, requests)
	}
}

// oneKeyEach turns a request to delete many keys, or a trial of that, into one for each.
func (j *judge) oneKeyEach(requests []Request) (all []Request) {
	for _, r := range requests {
		op, isMany := strings.CutSuffix(r.Op, "-many")
		if !isMany {
			all = append(all, r)
			continue
		}
		var doomed struct {
			Keys []string `xml:"Object>Key"`
		}
		j.require(LogOrder, xml.Unmarshal([]byte(r.Body), &doomed) == nil, "a request to delete cannot be read")
		if op == "trial" {
			r.Status = 0 // Its success does not say that anything was removed.
		}
		for _, key := range doomed.Keys {
			r.Op, r.Key = op, key
			all = append(all, r)
		}
	}
	return all
}

func (l *storeTimeline) note(key string, r Request) {
	switch r.Op {
	case "delete":
		earliest(l.gone, key, r.End)
	case "put", "complete":
		earliest(l.asked, key, r.Start)
		earliest(l.there, key, r.End)
	case "get", "head":
		earliest(l.there, key, r.End)
	case "part":
		if l.parts[r.UploadID] == nil {
			l.parts[r.UploadID] = map[int]Request{}
		}
		if _, again := l.parts[r.UploadID][r.Part]; !again {
			l.parts[r.UploadID][r.Part] = r
		}
	}
}

// after requires that the object key existed at t, if l can tell.
func (j *judge) after(rule Rule, l *storeTimeline, key string, t time.Time, what string) {
	if _, written := l.asked[key]; written || len(j.Requests) == 1 {
		j.require(rule, l.by(key, t), "%s before %s is in the store", what, key)
	}
}

func (j *judge) checkRequest(l *storeTimeline, r Request) {
	key, ours := strings.CutPrefix(r.Key, j.Prefix)
	switch {
	case r.Op == "get" || r.Op == "head" || strings.HasPrefix(r.Op, "list"):
	case !ours:
		j.require(Publication, false, "%s of %s, which is outside the output location", r.Op, r.Key)
	case r.Op == "trial":
		j.require(Publication, j.replaces(key) || j.isDecoy(key) || strings.HasPrefix(key, j.statePrefix+"spare-"), "a removal of %s is tried", key)
	case r.Op == "delete":
		j.require(LogOrder, !strings.HasPrefix(key, j.logPrefix), "the log entry %s is deleted", key)
		j.require(Fence, !strings.HasPrefix(key, claimPrefix), "the claim %s is deleted", key)
		rollback := j.log.withdrawn[key]
		j.require(Publication, !visible(key) && key != successKey || rollback != nil || j.replaces(key) || j.isDecoy(key), "%s is deleted from the output", key)
		switch {
		case rollback != nil:
			j.after(Publication, l, j.logKey(rollback.Number), r.Start, key+" is deleted")
		case strings.HasPrefix(key, j.statePrefix) && j.log.commit != nil:
			j.after(Resumption, l, j.logKey(j.log.commit.Number), r.Start, key+" is deleted")
		case j.attemptOf(key).Round > 0:
			j.require(Resumption, false, "%s is deleted from a job that has not committed", key)
		}
	case strings.HasPrefix(key, j.logPrefix):
		var n int
		_, _ = fmt.Sscanf(path.Base(key), "%d.json", &n) // If not, it matches no entry.
		j.require(Fence, r.Op == "put" && r.IfNoneMatch, "%s is written without create-once", key)
		j.require(Fence, !r.succeeded() || r.Body == j.log.entry(n).text, "%s was once written with other content than it has", key)
		j.after(Fence, l, j.claimKey, r.Start, key+" is written")
	case strings.HasPrefix(key, claimPrefix):
		j.require(Fence, r.Op == "put" && r.IfNoneMatch, "%s is written without create-once", key)
	case key == successKey && (r.Op == "put" || r.Op == "complete"):
		j.require(Publication, r.Op == "complete", "_SUCCESS is written without being staged")
		j.checkClaimRead(l, r)
		for name := range j.log.files {
			j.after(Publication, l, name, r.Start, "_SUCCESS is written")
		}
	case visible(key) && (r.Op == "put" || r.Op == "complete"):
		// The request is a violation even if it failed, since it might have succeeded.
		commit := j.log.committed[key+" "+r.UploadID]
		if j.require(Publication, r.Op == "complete" && commit != nil, "%s is published from an upload that no commit names", key) {
			j.after(Publication, l, j.logKey(commit.Number), r.Start, key+" is published")
			j.checkClaimRead(l, r)
		}
	case j.attemptOf(key).Round > 1:
		before := j.log.base[j.attemptOf(key)]
		if j.require(Barrier, before != nil, "%s is written, and the round before was never saved", key) {
			j.after(Barrier, l, j.logKey(before.Number), r.Start, key+" is written")
		}
	}
}

// attemptOf returns the attempt in the name of a checkpoint or output file of the
// job, or else round 0. A file's name leaves attempt 0 out.
func (j *judge) attemptOf(key string) (t Attempt) {
	if !strings.Contains(key, j.log.job) {
		return t
	}
	var rank, n int
	if _, err := fmt.Sscanf(key, j.statePrefix+"%d/%d.%d", &rank, &t.Round, &t.Number); err != nil {
		numbers, _, _ := strings.Cut(path.Base(key), j.log.job)
		numbers = position.ReplaceAllString(numbers, "part-")
		_, _ = fmt.Sscanf(numbers, "part-%d-%d-%d-%d", &rank, &t.Round, &n, &t.Number) // It fills in those that are there.
	}
	return t
}

// checkDurable requires that the store had acknowledged every byte of every
// checkpoint before anybody asked it to save the round.
func (j *judge) checkDurable(l *storeTimeline) {
	for _, e := range j.log.everySave() {
		round := e.Save.Round
		asked, ok := l.asked[j.logKey(e.Number)]
		if len(j.Requests) == 1 {
			j.require(Durability, ok, "no request wrote entry %d", e.Number)
		}
		if !ok {
			continue
		}
		for _, c := range e.Save.Checkpoints {
			for _, o := range append(slices.Collect(maps.Values(c.State)), c.Puts...) {
				j.after(Durability, l, o.Key, asked, fmt.Sprintf("round %d is saved", round))
			}
			for _, f := range c.Files {
				var stored int64
				for _, part := range l.parts[f.upload()] {
					if !part.End.After(asked) {
						stored += part.Sent
					}
				}
				if len(j.Requests) == 1 {
					j.require(Durability, stored == f.Size, "round %d is saved with %d of the %d bytes of %s in the store", round, stored, f.Size, f.Key)
				}
			}
		}
	}
}

// checkReadAhead requires that an input file be read only in a round whose
// plan names it. A request does not say
// who sent it, and a replaced worker may read for an old round at any time, so
// it judges only runs in which nothing went wrong.
func (j *judge) checkReadAhead(l *storeTimeline, requests []Request) {
	calm := len(j.Requests) == 1 && len(j.Events) > 0 && !j.seen.disturbed && len(j.log.entries) == j.Saved+1
	for _, r := range requests {
		calm = calm && r.Fault == ""
	}
	if !calm || len(j.shares) == 0 {
		return
	}
	named := map[int]map[string]bool{} // by round and key
	for round := range j.shares {
		named[round] = map[string]bool{}
		for _, share := range j.shares[round] {
			for work := range share.Morsels {
				for _, piece := range share.pieces(work) {
					_, key, _ := strings.Cut(strings.TrimPrefix(piece.URL, "s3://"), "/")
					named[round][key] = true
				}
			}
		}
	}
	for _, r := range requests {
		if r.Op != "get" || !l.by(j.logKey(1), r.Start) {
			continue
		}
		round := 1
		for round <= j.Saved && l.by(j.logKey(j.log.saves[round].Number), r.Start) {
			round++
		}
		// Once the job has ended, a later command reads the footers of inputs that have no ETag, to compare them.
		if hasEnded := round > j.Saved && l.by(successKey, r.Start); !hasEnded && !strings.HasPrefix(r.Key, j.Prefix) {
			// A rank serves the others, and may make a late one's rows for them, until it hears that the round is saved.
			isBehind := named[round-1][r.Key] && r.Start.Before(j.seen.allBegan[round])
			j.require(ReadAhead, named[round][r.Key] || isBehind, "%s is read in round %d, whose plan does not name it", r.Key, round)
		}
	}
}

package promises

import (
	"regexp"
	"slices"
	"strings"
)

// replaces reports whether key is of the output that the job overwrites.
func (j *judge) replaces(key string) bool {
	return len(j.Replaced) > 0 && key == successKey || slices.Contains(j.Replaced, key)
}

var jobInName = regexp.MustCompile(`-[0-9a-f]{16}(-depth\d+)?(\.[^/]*)?$`)

// isDecoy reports whether key is that of a replaced file with the job's id made zero.
// No file has such a key, so its removal only tries the bucket's policy.
func (j *judge) isDecoy(key string) bool {
	const zero = "-0000000000000000"
	return strings.Contains(key, zero) && !slices.Contains(j.Replaced, key) &&
		slices.ContainsFunc(j.Replaced, func(file string) bool { return jobInName.ReplaceAllString(file, zero+"$1$2") == key })
}

// checkOverwrite requires that an earlier output is touched only after the
// commit, and that no _SUCCESS ever stands over a mixture of the two.
func (j *judge) checkOverwrite(l *storeTimeline, r Request) {
	key, ours := strings.CutPrefix(r.Key, j.Prefix)
	if !ours || len(j.Replaced) == 0 || len(j.Requests) != 1 {
		return
	}
	requireGone := func(earlier string) {
		gone, ok := l.gone[earlier]
		j.require(Publication, ok && !gone.After(r.Start), "%s of %s, while the earlier job's %s is there", r.Op, key, earlier)
	}
	switch {
	case r.Op == "trial" && r.succeeded() && j.replaces(key): // The server has carried it out, unless the file had gone.
		r.Start = r.End
		requireGone(successKey)
	case r.Op == "trial", r.Op == "delete" && (key == successKey || j.isDecoy(key)):
		if j.require(Publication, j.log.firstCommit != nil, "%s is deleted by a job that has not committed", key) {
			j.after(Publication, l, j.logKey(j.log.firstCommit.Number), r.Start, key+" is deleted")
		}
	case r.Op == "complete" && key == successKey:
		for _, name := range j.Replaced {
			requireGone(name)
		}
	case visible(key) && (r.Op == "delete" || r.Op == "complete"):
		requireGone(successKey)
	}
}

package location

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// unknownInputs is no input. It is what 0.1.0 logged for a program that named none.
const unknownInputs = "what it may read"

// A refusal names so many changed inputs, and quotes so many bytes of an argument.
const changesNamed, bytesQuoted = 2, 80

// describeArgs returns a clause on how an earlier job's arguments differ from those given
// now, or "". Of JSON objects it has only the members that differ and are short, so
// not a list of files, whose changes describeChanges gives.
func describeArgs(before, now []byte) string {
	var old, current map[string]json.RawMessage
	if json.Unmarshal(before, &old) != nil || json.Unmarshal(now, &current) != nil {
		if bytes.Equal(before, now) {
			return ""
		}
		return fmt.Sprintf(", with %.*q", bytesQuoted, before)
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(old)), maps.Keys(current))
	slices.Sort(names)
	var clause string
	for _, name := range slices.Compact(names) {
		switch was := old[name]; {
		case bytes.Equal(was, current[name]) || len(was) > bytesQuoted:
		case was == nil:
			clause += ", with no " + name
		default:
			clause += fmt.Sprintf(", with %s %s", name, was)
		}
	}
	return clause
}

// describeChanges says how two lists of inputs differ, or returns "".
func describeChanges(before, now []joblog.Input) string {
	old, current := versions(before), versions(now)
	delete(old, unknownInputs)
	var changes []string
	for _, name := range slices.Sorted(maps.Keys(current)) {
		switch was, existed := old[name]; {
		case !existed:
			changes = append(changes, name+" was added")
		case !slices.Equal(was, current[name]):
			changes = append(changes, name+" was changed")
		}
		delete(old, name)
	}
	for _, name := range slices.Sorted(maps.Keys(old)) {
		changes = append(changes, name+" was removed")
	}
	if more := len(changes) - changesNamed; more > 0 {
		changes = append(changes[:changesNamed], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(changes, ", ")
}

// versions groups inputs by name, since a job may read one of them twice.
func versions(inputs []joblog.Input) map[string][]string {
	byName := map[string][]string{}
	for _, in := range inputs {
		byName[in.Name] = append(byName[in.Name], in.Version)
	}
	return byName
}

// checkNotRead refuses to replace files that the job names as inputs, by themselves or by a directory of the location.
func (sub Submission) checkNotRead(s store.Store, replaced []store.Object) error {
	if len(replaced) == 0 {
		return nil
	}
	root, names := store.Canonical(s.URL("")), map[string]bool{}
	for _, o := range replaced {
		for key := o.Key; !isHidden(key) && !names[root+"/"+key]; key = path.Dir(key) {
			names[root], names[root+"/"+key] = true, true
		}
	}
	inputs, _ := sub.Inputs() // If they cannot be listed, the job does not begin.
	for _, in := range inputs {
		if (path.IsAbs(in.Name) || strings.Contains(in.Name, "://")) && names[store.Canonical(in.Name)] {
			return refusal("the input %s is in the output location %s, whose files this job would replace: choose another output location", in.Name, s.URL(""))
		}
	}
	return nil
}

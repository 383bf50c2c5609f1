package location

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lockstep/internal/joblog"
)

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

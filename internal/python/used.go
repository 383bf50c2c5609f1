package python

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"

	"lockstep"
	"lockstep/internal/exactjson"
	"lockstep/internal/proto/wire"
	"lockstep/internal/python/library"
)

// Only running a step shows all the code that it loads. Python records that (_used.py), each rank reports it, and every
// plan carries the sum. A round is not saved if its ranks had other code than each other, or than an earlier round.

// generatedCode ends a message about a file that a step may have made itself.
const generatedCode = "If a step generates this file, have it write into a directory from tempfile.mkdtemp"

// recorded is what a child's steps have loaded, as Python tells it.
type recorded struct {
	// Places says where each name that was imported leads now, and Loose has the files that were loaded from elsewhere.
	Places map[string][]string
	Loose  []string
	// Rewritten has the files that are no longer what they were when they were loaded.
	Rewritten []string
	Python    string
}

// news returns what the child's steps have loaded that is not known, and whether they have loaded a file that has been written since.
func (c *child) news(ctx context.Context, known library.Versions) (news library.Versions, touched bool, err error) {
	if c.args.Remote != nil && c.args.Remote.Function != "" { // Its code stands for all that it can load.
		return nil, false, nil
	}
	var r recorded
	if err := exactjson.Unmarshal(c.record, &r); err != nil {
		return nil, false, err
	}
	for _, file := range r.Loose {
		r.Places[wire.Escape(file)] = []string{file}
	}
	if news, err = c.libraries.Versions(ctx, r.Places); err != nil {
		return nil, false, err
	}
	news[library.Python] = library.PythonVersion(r.Python)
	maps.DeleteFunc(news, func(key string, version uint64) bool {
		was, has := known[key]
		return has && was == version
	})
	if len(r.Rewritten) > 0 {
		fmt.Fprintf(os.Stderr, "%s was changed after a step had loaded it. %s.\n", r.Rewritten[0], generatedCode)
	}
	return news, len(r.Rewritten) > 0, nil
}

// withNews returns what steps have loaded once the ranks' news is added. It fails if two have had different versions.
func withNews(before library.Versions, reports []stepReport) (library.Versions, error) {
	loaded, first := library.Versions{}, map[string]int{}
	maps.Copy(loaded, before)
	for rank, report := range reports {
		for _, key := range slices.Sorted(maps.Keys(report.News)) {
			_, isOld := before[key]
			switch was, known := loaded[key]; {
			case !known:
				loaded[key], first[key] = report.News[key], rank
			case was == report.News[key]:
			case isOld:
				return nil, differ(key, fmt.Errorf("%w. Rank %d, on %s, has another %s than earlier rounds had", changed("the program's libraries"), rank, report.Host, key))
			default:
				return nil, differ(key, fmt.Errorf("rank %d, on %s, has another version of %s than rank %d, on %s: install the same on every node",
					rank, report.Host, describeKey(key), first[key], reports[first[key]].Host))
			}
		}
	}
	return loaded, nil
}

// differ fails a job whose steps have had two versions of a key.
func differ(key string, err error) error {
	if path.IsAbs(wire.Unescape(key)) {
		err = fmt.Errorf("%w. %s", err, generatedCode)
	}
	return lockstep.Fatal(err)
}

func describeKey(key string) string {
	if key == library.Python {
		return key
	}
	return "the library " + key
}

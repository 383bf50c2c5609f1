package python

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"lockstep"
	"lockstep/internal/exactjson"
	"lockstep/internal/proto/wire"
	"lockstep/internal/python/library"
)

// Only running a step shows all that it loads and reads. Python records that (_used.py), each rank reports it, and every plan
// carries the sum. A round whose ranks had something else is not saved, and a later command compares it with what there is then.

// used is what a job's steps have used.
type used struct {
	Loaded library.Versions
	// Variables are the names that they have looked up in the environment.
	Variables   []string
	Environment environment
	// Threads is how many the last worker gave its Python.
	Threads int
	// Reads says how a program that declares no inputs may have read some, or is empty if it has read none.
	Reads string
	// Generates says that they may have written Python code: they wrote one of the sources, or ran a command.
	Generates bool
	// Young is only in a rank's news. It has the loaded sources that were written after the job began, and whether also after they were loaded.
	Young map[string]bool
}

// sources are the suffixes of files with Python code.
var sources = []string{".py", ".zip", ".whl", ".egg"}

// recorded is what a child's steps have used, as Python tells it.
type recorded struct {
	// Places says where each name that was imported leads now.
	Places map[string][]string
	// Rewritten says that a file there is no longer what it was when it was loaded. Loose says so of each file that was loaded from elsewhere.
	Rewritten bool
	Loose     map[string]bool
	// Changed has the change time that each of those had when it was first loaded.
	Changed   map[string]int64
	Python    string
	Variables []string
	Reads     string
	Generates bool
	// Environ is what it was started with.
	Environ library.Environ
}

// news returns what the child's steps have used that the orders do not have, and whether they have loaded a file that has been written since.
func (c *child) news(ctx context.Context, told orders) (news used, touched bool, err error) {
	var r recorded
	if err := exactjson.Unmarshal(c.record, &r); err != nil {
		return news, false, err
	}
	if !c.args.Declared {
		news.Reads = r.Reads
	}
	news.Variables = slices.DeleteFunc(r.Variables, func(name string) bool { return !isSetting(name) || slices.Contains(told.Used.Variables, name) })
	if c.args.Remote != nil && c.args.Remote.Function != "" { // Its code stands for all that it can load.
		return news, false, nil
	}
	variables := slices.Concat(told.Used.Variables, news.Variables)
	variables = append(variables, c.namedVariables(r.Environ, slices.Contains(variables, anyVariable))...)
	news.Environment, news.Threads = c.environment.news(told, r.Environ, variables), runtime.GOMAXPROCS(0)
	news.Generates, news.Young = r.Generates, map[string]bool{}
	for file, rewritten := range r.Loose {
		key := wire.Escape(file)
		// One that has gone, or is compiled and younger than the job, is taken for code that a step has generated.
		if _, err := os.Stat(file); told.Used.Loaded[key] != 0 || err == nil && r.Changed[file] < told.Began {
			r.Places[key], r.Rewritten = []string{file}, r.Rewritten || rewritten
		} else if err == nil && !r.Generates && slices.Contains(sources, path.Ext(file)) {
			r.Places[key], news.Young[key] = []string{file}, rewritten
		}
	}
	if news.Loaded, err = c.libraries.Versions(ctx, r.Places); err != nil {
		return news, false, err
	}
	news.Loaded[library.Python] = library.PythonVersion(r.Python)
	maps.DeleteFunc(news.Loaded, func(key string, version uint64) bool {
		was, known := told.Used.Loaded[key]
		return known && was == version
	})
	return news, r.Rewritten, nil
}

// judgeYoung takes young files out of the reports if any rank may have generated them. Otherwise somebody has edited them, and they are libraries.
func (u *used) judgeYoung(reports []stepReport) {
	u.Generates = u.Generates || slices.ContainsFunc(reports, func(report stepReport) bool { return report.News.Generates })
	for rank, report := range reports {
		for file, rewritten := range report.News.Young {
			if u.Generates {
				delete(report.News.Loaded, file)
			} else if rewritten {
				reports[rank].Touched = true
			}
		}
	}
}

// add takes in the ranks' news, and fails if one has loaded another version than an earlier step.
func (u *used) add(reports []stepReport) error {
	before := u.Loaded
	u.Loaded = library.Versions{}
	maps.Copy(u.Loaded, before)
	if u.Environment == nil {
		u.Environment = environment{}
	}
	first := map[string]int{}
	for rank, report := range reports {
		u.Environment.add(report.News.Environment)
		u.Threads = report.News.Threads
		for _, key := range slices.Sorted(maps.Keys(report.News.Loaded)) {
			_, isOld := before[key]
			switch was, known := u.Loaded[key]; {
			case !known:
				u.Loaded[key], first[key] = report.News.Loaded[key], rank
			case was == report.News.Loaded[key]:
			case isOld:
				return lockstep.Fatal(fmt.Errorf("%w. Rank %d, on %s, has another %s than earlier rounds had", changed("the program's libraries"), rank, report.Host, key))
			default:
				return lockstep.Fatal(fmt.Errorf("rank %d, on %s, has another version of %s than rank %d, on %s: install the same on every node",
					rank, report.Host, describeKey(key), first[key], reports[first[key]].Host))
			}
		}
		u.Variables, u.Reads = append(u.Variables, report.News.Variables...), max(u.Reads, report.News.Reads)
	}
	slices.Sort(u.Variables)
	u.Variables = slices.Compact(u.Variables)
	return nil
}

// outdated is the Outdated of Program.
func outdated(ctx context.Context, saved *lockstep.Saved) (string, error) {
	args, state, err := decodeSaved(saved)
	if err != nil {
		return "", err
	}
	if err := checkTablesWhole(ctx, saved, args.Inputs); err != nil {
		return "", err
	}
	if reads := state.Used.Reads; reads != "" && !state.Finished { // A finished one is refused whatever it has read.
		return "its program " + reads + " and does not say what it reads, so its saved rounds may be of other inputs " +
			"(to be resumed, a job must begin with a comment `# lockstep-input: URL` for each input, or one with nothing after the colon)", nil
	}
	if name := state.Settings.changed(args); name != "" {
		return "the environment variable " + name + ", which its program uses, was changed", nil
	}
	had := state.Used.Environment.settings()
	maps.Copy(had, state.Used.Loaded)
	q := library.Question{Home: args.localProgram().Home, Keys: slices.Sorted(maps.Keys(had)), Salt: saltOf(state.Began)}
	if len(q.Keys) == 0 {
		return "", nil
	}
	directory := state.Watch.Directory
	if state.Finished { // It stands for a job that this command would begin.
		if directory, err = directoryOf(args.Inputs); err != nil {
			return "", err
		}
	}
	q.Directory, q.Threads = wire.Escape(directory), state.Used.Threads
	answers := q.AskWorkers(ctx, args.Remote == nil)
	if len(answers) == 0 && state.Finished {
		return "", fmt.Errorf("the job has run to its end, and its output is untouched, but this command cannot tell whether that is current, "+
			"since no worker's machine has said what libraries it has (%w): repeat it when one can, or ask `lockstep status`", syscall.EHOSTUNREACH)
	}
	if len(answers) == 0 {
		return "", fmt.Errorf("no worker's machine has said what libraries it has: %w", syscall.EHOSTUNREACH)
	}
	for _, key := range q.Keys {
		if !slices.ContainsFunc(answers, func(now library.Versions) bool { version, knows := now[key]; return !knows || version == had[key] }) {
			return describeKey(key) + " was changed", nil
		}
	}
	return "", nil
}

func describeKey(key string) string {
	if name, is := strings.CutPrefix(key, library.VariableKey("")); is {
		return "the workers' environment variable " + name
	}
	if key == library.Python {
		return key
	}
	return "the library " + key
}

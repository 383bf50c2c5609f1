package leftover

import (
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"lockstep/internal/lazy"
)

// A goroutine is one that runs the program's own code, or may be about to.
type goroutine struct {
	// function is the innermost of that code.
	function string
	// isIdle says that this code waits on a channel, or for other goroutines.
	isIdle bool
}

// created returns how many goroutines the process has ever started.
func created() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// latest is the last profile. The ranks in one process share one, since each has the goroutines of all.
var latest struct {
	sync.Mutex
	begun   atomic.Int64
	byLabel map[string][]goroutine
}

// goroutinesOf returns those with a label, from a profile that is begun after the call.
func goroutinesOf(label string) []goroutine {
	seen := latest.begun.Load()
	latest.Lock()
	defer latest.Unlock()
	if latest.begun.CompareAndSwap(seen, seen+1) {
		latest.byLabel = profile()
	}
	return latest.byLabel[label]
}

// profile reads the text of one, which is the only place that shows labels. Each record has a line of addresses, and then one of labels.
func profile() map[string][]goroutine {
	var text strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&text, 1) // A Builder takes all.
	byLabel := map[string][]goroutine{}
	for record := range strings.SplitSeq(text.String(), " @ ") {
		addresses, rest, _ := strings.Cut(record, "\n")
		if _, rest, isMarked := strings.Cut(rest, `"`+labelKey+`":"`); isMarked {
			if g, isOwn := judge(functionsAt(addresses)); isOwn {
				label, _, _ := strings.Cut(rest, `"`)
				byLabel[label] = append(byLabel[label], g)
			}
		}
	}
	return byLabel
}

// functionsAt names a stack's functions, the innermost first.
func functionsAt(addresses string) (names []string) {
	var pcs []uintptr
	for address := range strings.FieldsSeq(addresses) {
		pc, _ := strconv.ParseUint(address, 0, 64)
		pcs = append(pcs, uintptr(pc))
	}
	for frames, more := runtime.CallersFrames(pcs), true; more; {
		var f runtime.Frame
		f, more = frames.Next()
		names = append(names, f.Function)
	}
	return names
}

// judge passes over the goroutines of libraries, such as those of a pool of connections, which no step can end.
func judge(stack []string) (_ goroutine, isOwn bool) {
	if innermost := slices.IndexFunc(stack, ownCode().MatchString); innermost >= 0 {
		called := stack[:innermost]
		isIdle := slices.ContainsFunc(called, waitsForOthers.MatchString) && !slices.ContainsFunc(called, isWork)
		return goroutine{stack[innermost], isIdle}, true
	}
	// It has yet to call what it was given, as by WaitGroup.Go. Below that there is only runtime.goexit.
	return goroutine{function: stack[0]}, len(stack) <= 2 && !strings.HasPrefix(stack[0], "lockstep/internal/")
}

var (
	waitsForOthers = lazy.Compile(`^runtime\.(chanrecv|chansend|selectgo)$|^sync\..*\.Wait$`)
	onlyWaits      = lazy.Compile(`^(runtime|sync|golang\.org/x/sync/errgroup)\.`)
)

// isWork reports whether a wait in a function may end by itself, as one for a reply does.
func isWork(function string) bool { return !onlyWaits.MatchString(function) }

// ownCode matches the functions of package main and of the executable's own module. Where that is Lockstep, only its tests are a program's.
var ownCode = sync.OnceValue(func() *regexp.Regexp {
	packages := `main|[^.]*_test`
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Path != "" && info.Main.Path != "lockstep" {
		packages += `|` + regexp.QuoteMeta(info.Main.Path) + `(_test|/.*)?`
	}
	return regexp.MustCompile(`^(` + packages + `)\.`)
})

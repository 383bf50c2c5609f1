package leftover

import (
	"os"
	"reflect"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// An activity is what a goroutine does, as far as its step is concerned. The later ones count for more.
type activity int

const (
	none     activity = iota // It is blocked, and in none of the program's code, as a pool of connections is.
	waiting                  // The program's code waits for a channel, other goroutines or a client, perhaps for ever.
	sleeping                 // It is in time.Sleep.
	working                  // It can run, or waits in a call that will return by itself, such as a request.
)

type goroutine struct {
	activity activity
	// function is the innermost of the program's, if there is one.
	function string
}

// busiest returns that one of the goroutines with a label. A profile shows whether there are any. Only a dump, which
// stops the process, has their states: one that has just been woken has the stack of one that waits.
func busiest(label string) (most goroutine) {
	if !strings.Contains(profile.take(), label) {
		return most
	}
	const dumpsHaveLabels = "tracebacklabels=1"
	if settings := os.Getenv("GODEBUG"); !strings.HasSuffix(settings, dumpsHaveLabels) {
		_ = os.Setenv("GODEBUG", strings.TrimPrefix(settings+","+dumpsHaveLabels, ",")) // It fails only for a bad name.
	}
	for stack := range strings.SplitSeq(dump.take(), "\n\n") {
		if header, frames, _ := strings.Cut(stack, "\n"); strings.Contains(header, label) {
			if g := judge(header, functionsOf(frames)); g.activity > most.activity {
				most = g
			}
		}
	}
	return most
}

// A listing has all goroutines of the process, so the ranks in one share it.
type listing struct {
	detail int
	mu     sync.Mutex
	begun  atomic.Int64
	text   string
	// next leaves them as much time as the last one took, so that many can share the next.
	next time.Time
}

var profile, dump = listing{detail: 1}, listing{detail: 2}

// take returns one that was begun after the call.
func (l *listing) take() string {
	seen := l.begun.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.begun.Load() == seen {
		time.Sleep(time.Until(l.next))
		l.begun.Add(1)
		text, began := new(strings.Builder), time.Now()
		_ = pprof.Lookup("goroutine").WriteTo(text, l.detail) // A Builder takes all.
		l.text, l.next = text.String(), time.Now().Add(min(time.Since(began), longestPause))
	}
	return l.text
}

// functionsOf returns the innermost first. Each has a line with its arguments, and an indented one with its file.
func functionsOf(frames string) (names []string) {
	frames, _, _ = strings.Cut(frames, "\ncreated by ")
	for line := range strings.Lines(frames) {
		if arguments := strings.LastIndexByte(line, '('); arguments > 0 && line[0] != '\t' {
			names = append(names, line[:arguments])
		}
	}
	return names
}

// judge takes a header such as "goroutine 7 [chan receive labels:{...}]:".
func judge(header string, stack []string) goroutine {
	_, state, _ := strings.Cut(header, "[")
	own := slices.IndexFunc(stack, func(function string) bool { return hasPrefix(function, programs()...) })
	switch {
	case own < 0 && hasPrefix(state, "runnable") && len(stack) > 0: // It may have yet to call what it was given, as by WaitGroup.Go.
		return goroutine{working, stack[0]}
	case own < 0:
		return goroutine{}
	case slices.Contains(stack, "net.(*TCPListener).Accept"):
		return goroutine{waiting, stack[own]}
	case slices.ContainsFunc(stack[:own], isWork):
	case hasPrefix(state, "sleep"):
		return goroutine{sleeping, stack[own]}
	case hasPrefix(state, "chan ", "select", "sync.WaitGroup", "sync.Cond"):
		return goroutine{waiting, stack[own]}
	}
	return goroutine{working, stack[own]}
}

// isWork reports whether a library's function does more than wait as the program has told it to.
func isWork(function string) bool {
	return !hasPrefix(function, "time.Sleep", "sync.", "golang.org/x/sync/errgroup.")
}

// programs returns how the names of the program's functions begin. It is package main and the executable's module, unless that is ours.
var programs = sync.OnceValue(func() []string {
	info, ok := debug.ReadBuildInfo()
	if !ok || strings.HasPrefix(reflect.TypeFor[Step]().PkgPath(), info.Main.Path+"/") {
		return []string{"main."}
	}
	return []string{"main.", info.Main.Path + ".", info.Main.Path + "/", info.Main.Path + "_test."}
})

func hasPrefix(s string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(s, prefix) })
}

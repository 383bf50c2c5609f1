package joblog

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/netip"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/report"
)

type pair[T any] struct{ A, B T }

func twinOfTally() any {
	type tally struct{ N int }
	return tally{1}
}

func oddNotes() map[string]any {
	type tally struct{ N int }
	type level int8
	type stamped struct {
		time.Time
		seen  map[level][]string
		extra any
	}
	return map[string]any{
		"own": tally{1}, "twin": twinOfTally(), "pointer": &tally{2}, "nil pointer": (*tally)(nil), "some nil": []*tally{nil, {}},
		"empty under any": []any{1, []int{}, []int(nil), map[string]any{"a": map[int]bool{}}, level(-3), nil},
		"generic":         pair[pair[uint64]]{A: pair[uint64]{B: 1 << 63}}, "unnamed": struct{ X [2]float32 }{[2]float32{0.1, -1}},
		"hidden": stamped{time.Unix(5, 6).UTC(), map[level][]string{1: {"M\xfcller"}}, 1i},
		"big":    new(big.Int).Lsh(big.NewInt(1), 100), "address": netip.MustParseAddr("127.0.0.1"), "raw": json.RawMessage(`[1]`),
		"bytes": []byte{0, 255}, "error": errors.New("odd"), "flags": []bool{true, false},
		"zone": time.Unix(5, 6).In(time.FixedZone("CET", 3600)), "odd keys": struct{ m map[any]*big.Rat }{map[any]*big.Rat{[1]level{1}: big.NewRat(1, 3), nil: nil}},
	}
}

// planIn returns what a program is given of a plan in the log.
func planIn(t *testing.T, logged string) *Plan {
	var read Plan
	if err := json.Unmarshal([]byte(logged), &read); err != nil {
		t.Fatal(err)
	}
	given, err := read.AsLogged()
	if err != nil {
		t.Fatal(err)
	}
	return given
}

func TestANewProcessReadsNotesAsTheyWereGiven(t *testing.T) {
	const variable = "LOGGED_PLAN"
	if logged := os.Getenv(variable); logged != "" {
		p := planIn(t, logged)
		for name, want := range oddNotes() {
			if !reflect.DeepEqual(p.Notes[name], want) {
				t.Errorf("%s is %#v, not %#v", name, p.Notes[name], want)
			}
		}
		return
	}
	logged, err := json.Marshal(Plan{Notes: oddNotes()})
	if err != nil {
		t.Fatal(err)
	}
	reader := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	reader.Env = append(os.Environ(), variable+"="+string(logged))
	if said, err := reader.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

// takenOver returns what a plan is given of a note by a coordinator that has read it from the log.
func takenOver[T any](t *testing.T, note T) T {
	t.Helper()
	logged, err := json.Marshal(Plan{Notes: map[string]any{"note": note}})
	if err != nil {
		t.Fatal(err)
	}
	return planIn(t, string(logged)).Notes["note"].(T)
}

// expectLost checks that each use of a note fails the plan.
func expectLost(t *testing.T, uses ...func() any) {
	t.Helper()
	for i, use := range uses {
		var got any
		if err := WatchNotes(func() error { got = use(); return nil }); !errors.Is(err, ErrLostNote) {
			t.Errorf("use %d gave %.99v, %v", i, got, err)
		}
	}
}

func TestANoteKeepsItsTypeAndDataBesideWhatIsNotData(t *testing.T) {
	type busy struct {
		N, n   int
		lock   *struct{ sync.Mutex }
		self   *busy
		format func() string
		done   chan int
		of     reflect.Type
		file   *os.File
		all    string
	}
	note := &busy{N: 1, n: 2, format: func() string { return "" }, done: make(chan int), of: reflect.TypeFor[[]int](), file: os.Stdin, all: strings.Repeat("a", mostHidden)}
	note.self, note.lock = note, new(struct{ sync.Mutex })
	note.lock.Lock()
	for range 2 { // A plan may pass it on.
		note = takenOver(t, note)
		if note.N != 1 || note.n != 2 || note.self != note || !note.lock.TryLock() || len(note.all) != mostHidden {
			t.Errorf("it has %d, %d and %d bytes", note.N, note.n, len(note.all))
		}
		expectLost(t, func() any { return note.format() }, func() any { return <-note.done }, func() any { return note.of.Kind() },
			func() any { return note.file.Name() }, func() any { return note.all[mostHidden-1] })
	}
}

func TestWhatANoteSharesWithItselfStaysShared(t *testing.T) {
	type twice struct {
		P [2]*int
		M [2]map[int]int
		S [2][]int
	}
	p, m, s := new(1), map[int]int{}, []int{1}
	note := takenOver(t, twice{[2]*int{p, p}, [2]map[int]int{m, m}, [2][]int{s, s}})
	*note.P[0], note.M[0][0], note.S[0][0] = 2, 2, 2
	if *note.P[1] != 2 || note.M[1][0] != 2 || note.S[1][0] != 2 || *p != 1 {
		t.Errorf("%+v", note)
	}
}

func TestAnErrorInANoteIsItselfUntilATakeover(t *testing.T) {
	for _, note := range []error{io.EOF, errors.New("its own")} {
		given, err := (&Plan{Notes: map[string]any{"note": note}}).AsLogged()
		if err != nil || !errors.Is(given.Notes["note"].(error), note) {
			t.Errorf("%v, %v", given, err)
		}
	}
}

func TestAStandardErrorInANoteIsItselfAfterATakeover(t *testing.T) {
	for _, standard := range standardErrors {
		err := standard.(error)
		for _, note := range []error{err, fmt.Errorf("reading: %w", err), &os.PathError{Err: err}, errors.Join(errors.New("other"), err)} {
			if given := takenOver(t, takenOver(t, note)); !errors.Is(given, err) || given.Error() != note.Error() {
				t.Errorf("%v was given as %#v", note, given)
			}
		}
	}
	if errors.Is(takenOver(t, errors.New("EOF")), io.EOF) {
		t.Error("another error with that text has become io.EOF")
	}
	shared := new(1)
	if given := takenOver(t, []any{io.EOF, shared, []int{2}, shared}); given[1] != given[3] || *given[1].(*int) != 1 {
		t.Errorf("what follows such an error was given as %v", given)
	}
}

func TestAPlanThatOnlyLogsALostPartGoesOn(t *testing.T) {
	note := takenOver(t, account{"secret"})
	err := WatchNotes(func() error {
		_, _ = fmt.Fprint(io.Discard, note) // Its String method faults, and package fmt recovers.
		_, err := (&Plan{}).ForLog()
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestANoteThatCannotBeCopiedIsGivenItselfOnceAndIsThenLost(t *testing.T) {
	type omitted struct {
		Shown int
		Key   [1]byte `json:"-"`
	}
	madeAtRunTime := reflect.New(reflect.ArrayOf(1237, reflect.TypeFor[int8]())).Elem().Interface()
	locked := &guarded{seen: map[int]int{1: 1}}
	locked.Lock()
	for _, note := range []any{omitted{1, [1]byte{2}}, &omitted{1, [1]byte{2}}, []any{omitted{1, [1]byte{2}}}, locked, madeAtRunTime, secret[int]{1, 2}, &secret[time.Time]{1, time.Unix(2, 0)}} {
		kept, err := (&Plan{Notes: map[string]any{"note": note}}).ForLog()
		if err != nil {
			t.Fatal(err)
		}
		if given, _ := kept.AsLogged(); !reflect.DeepEqual(given.Notes["note"], note) {
			t.Errorf("%#v was given as %#v", note, given.Notes["note"])
		}
		again, _ := kept.AsLogged()
		passedOn := takenOver(t, again.Notes["note"])
		expectLost(t, func() any { return fmt.Sprintf("%#v", again.Notes["note"]) }, func() any { return fmt.Sprintf("%#v", passedOn) })
		want, _ := asJSON(note)
		if stored, err := storeNote(passedOn); err != nil || !reflect.DeepEqual(stored.plain, want) {
			t.Errorf("the report would have %v for %#v, %v", stored.plain, note, err)
		}
	}
}

func TestNotesOfAnotherExecutableOrReleaseAreRead(t *testing.T) {
	for logged, want := range map[string]any{
		`{"notes":{"n":5},"exact_notes":{"n":"AQF4AQU="}}`:         5.0, // of a type named x
		`{"notes":{"n":5},"exact_notes":{"n":"AQ=="}}`:             5.0,
		`{"notes":{"n":5},"typed_notes":{"n":"ChAAA2ludAQCAAo="}}`: 5,
	} {
		if p := planIn(t, logged); p.Notes["n"] != want {
			t.Errorf("%s gave %#v", logged, p.Notes)
		}
	}
}

// guarded has a map that another goroutine may change at any time.
type guarded struct {
	sync.Mutex
	N    int
	n    int
	seen map[int]int
}

func TestWhatALockGuardsOrATagHidesDoesNotReachTheLog(t *testing.T) {
	type login struct {
		User     string
		Password string `json:"-"`
	}
	counter := &guarded{N: 1, n: 2, seen: map[int]int{1: 1}}
	counter.Lock()
	counter, user := takenOver(t, counter), takenOver(t, login{"me", "secret"})
	if counter.N != 1 || counter.n != 2 || !counter.TryLock() || user.User != "me" {
		t.Errorf("%d, %d and %s", counter.N, counter.n, user.User)
	}
	expectLost(t, func() any { return counter.seen[1] }, func() any { return user.Password[0] })

	zone := time.FixedZone("CET", 3600)
	held := func(n int) *guarded {
		note := &guarded{seen: map[int]int{n: n}}
		note.Lock()
		return note
	}
	for _, notes := range [][2]any{
		{held(1), held(2)}, {login{"me", "secret"}, login{"me", "SECRET"}}, {&tagged{pin: 1}, &tagged{pin: 2}},
		secrets(1, 2), secrets(0.1, 0.2), secrets(1i, 2i), secrets(new(1), new(2)), secrets[any](1, 2),
		secrets([2]uint64{1}, [2]uint64{2}), secrets([1][2]byte{{1}}, [1][2]byte{{2}}), secrets([]byte{1}, []byte{2}),
		secrets(map[int]int{1: 1}, map[int]int{}), secrets(pair[int]{1, 1}, pair[int]{2, 2}),
		secrets(time.Unix(1, 0), time.Unix(2, 0)), secrets(time.Unix(1, 0).In(zone), time.Unix(2, 0).In(zone)),
		secrets(netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")),
	} {
		one, _ := json.Marshal(Plan{Notes: map[string]any{"note": notes[0]}})
		other, err := json.Marshal(Plan{Notes: map[string]any{"note": notes[1]}})
		if err != nil || string(one) != string(other) {
			t.Errorf("the log tells one %T from another: %s and %s, %v", notes[0], one, other, err)
		}
	}
}

type secret[T any] struct {
	N      int
	Secret T `json:"-"`
}

func secrets[T any](a, b T) [2]any { return [2]any{secret[T]{1, a}, secret[T]{1, b}} }

func TestAMapBesideAFreeLockIsKept(t *testing.T) {
	type shared struct {
		mu   *sync.RWMutex
		seen map[int]int
	}
	note, other := &guarded{seen: map[int]int{1: 2}}, &shared{new(sync.RWMutex), map[int]int{1: 2}}
	expectKept(t, func() bool { return takenOver(t, note).seen[1] == 2 && note.TryLock() },
		func() bool { return takenOver(t, other).seen[1] == 2 && other.mu.TryLock() })
}

func TestAMapIsNotReadWhileAnotherGoroutineChangesIt(t *testing.T) {
	note := &guarded{seen: map[int]int{}}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for i := range 100_000 {
			note.Lock()
			note.seen[i%100]++
			note.Unlock()
		}
	})
	for range 1000 {
		encodeNote(note)
	}
}

// earlier returns what a plan is given of a note that another build logged, in which the type of now was that of then.
func earlier(t *testing.T, then, now any) any {
	stored, err := storeNote(then)
	if err != nil {
		t.Fatal(err)
	}
	header := onlyType(now)
	header[0] = partFollows
	stored.exact, stored.given = append(header, stored.exact[len(onlyType(then)):]...), nil
	return stored.withType()
}

func TestANoteWhoseTypeHasOtherFieldsIsAsJSONHasIt(t *testing.T) {
	type count struct{ N int }
	type renamed struct{ M int }
	type grown struct {
		N, M   int
		Secret string `json:"-"`
	}
	for _, types := range [][2]any{{count{1}, grown{}}, {&count{1}, &grown{}}, {count{1}, renamed{}}, {secret[string]{1, "a"}, grown{}}} {
		expectKept(t, func() bool { return reflect.DeepEqual(earlier(t, types[0], types[1]), map[string]any{"N": 1.0}) })
	}
}

// signed has JSON that a copy of it lacks.
type signed struct {
	key  *int `json:"-"`
	sign *int
}

var knownSign = new(1)

func (s signed) MarshalJSON() ([]byte, error) {
	return json.Marshal(s.sign == knownSign || s.key != nil && *s.key > 0)
}

func TestANoteWhoseCopyHasOtherJSONIsLost(t *testing.T) {
	for _, note := range []any{signed{key: new(1)}, signed{sign: knownSign}} {
		given := takenOver(t, note)
		expectLost(t, func() any { return given.(signed).sign })
	}
}

// tagged and selfMarshalling are registered with gob, which has always promised their exported fields to the next plan.
type tagged struct {
	mu     sync.Mutex
	Cursor int  `json:"-"`
	secret *int `json:"-"`
	pin    int  `json:"-"`
}

type selfMarshalling struct {
	mu sync.Mutex
	N  int
}

func (s *selfMarshalling) MarshalJSON() ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return json.Marshal(s.N)
}

func TestATypeThatIsRegisteredWithGobKeepsItsExportedFields(t *testing.T) {
	gob.Register(&tagged{})
	gob.Register(&selfMarshalling{})
	given := &tagged{Cursor: 7, secret: new(1)}
	given.mu.Lock()
	given, own := takenOver(t, given), takenOver(t, []any{&selfMarshalling{N: 8}})
	if given.Cursor != 7 || !given.mu.TryLock() || !reflect.DeepEqual(own, []any{&selfMarshalling{N: 8}}) {
		t.Errorf("%d and %+v", given.Cursor, own)
	}
	expectLost(t, func() any { return *given.secret })
}

type vertex struct{ Edges []*vertex }

type graph []*vertex

func (g graph) MarshalJSON() ([]byte, error) { return json.Marshal(len(g)) }

type rootedGraph struct{ Root *vertex }

func (rootedGraph) MarshalText() ([]byte, error) { return nil, nil }

func TestNoShapeOfANoteMakesItsWalkEndless(t *testing.T) {
	type link struct{ next *link }
	var chain link
	for range mostHidden / 4 {
		chain = link{new(chain)}
	}
	complete := make(graph, 30)
	for i := range complete {
		complete[i] = &vertex{complete}
	}
	for _, v := range complete {
		v.Edges = slices.Clone(complete)
	}
	// A chain has a byte for each level that is followed, and a graph one for each edge and three for each vertex.
	n := len(complete)
	for note, most := range map[any]int{chain: mostDepth, &complete: n*n + 4*n, rootedGraph{complete[0]}: n*n + 3*n} {
		if data, _ := encodeNote(note); len(data) > most+100 {
			t.Errorf("a %T takes %d bytes", note, len(data))
		}
	}
}

func TestATaggedValueThatIsZeroTakesNothingWithIt(t *testing.T) {
	type scalars struct {
		N     int
		Done  bool
		Range [2]float64
		At    time.Time
	}
	want := secret[scalars]{N: 1}
	expectKept(t, func() bool { return takenOver(t, want) == want })
}

// expectKept checks that each use of a note reads what it should, and nothing that is lost.
func expectKept(t *testing.T, uses ...func() bool) {
	t.Helper()
	for i, use := range uses {
		var right bool
		if err := WatchNotes(func() error { right = use(); return nil }); !right {
			t.Errorf("use %d went wrong: %v", i, err)
		}
	}
}

// beside is a note with a part that JSON does not see.
type beside[T any] struct {
	N    int
	part T
}

func TestAPartThatIsLostTakesNoOtherWithIt(t *testing.T) {
	type name struct {
		Text string `json:"-"`
	}
	type key struct {
		Key [1]byte `json:"-"`
	}
	once, table := &beside[sync.Once]{N: 1}, &beside[sync.Map]{N: 1}
	once.part.Do(func() {})
	table.part.Store(1, 1)
	info, _ := os.Stat(os.Args[0])
	shared := new(1)
	keyed := takenOver(t, beside[[]any]{1, []any{pair[any]{shared, &key{[1]byte{1}}}, beside[key]{1, key{[1]byte{1}}}, shared}})
	named := takenOver(t, beside[map[name]int]{1, map[name]int{{"a"}: 1}})
	expectKept(t,
		func() bool {
			got, again := takenOver(t, once), false
			got.part.Do(func() { again = true })
			return got.N == 1 && !again
		},
		func() bool { return takenOver(t, table).N == 1 },
		func() bool { return takenOver(t, info).Size() == info.Size() },
		func() bool { return takenOver[error](t, os.NewSyscallError("read", io.EOF)).Error() == "read: EOF" },
		func() bool {
			return keyed.N == 1 && keyed.part[0].(pair[any]).A == keyed.part[2] && *keyed.part[2].(*int) == 1
		},
		func() bool { return takenOver(t, pair[any]{1, os.Stdin}).A == 1 },
		func() bool { return named.N == 1 })
	expectLost(t, func() any { return len(named.part) }, func() any { return keyed.part[1].(beside[key]) },
		func() any { value, _ := takenOver(t, table).part.Load(1); return value })
}

type account struct {
	Password string `json:"-"`
}

func (a account) String() string { return "<" + a.Password + ">" }

func TestALostPartDoesNotPassForAValue(t *testing.T) {
	note := takenOver(t, []account{{"one"}, {"two"}})
	runtime.GC()
	expectLost(t, func() any { return note[0] == note[1] })
	for i, plan := range []func() *Plan{
		func() *Plan { return &Plan{Label: note[0].Password} },
		func() *Plan { return &Plan{Common: fmt.Append(nil, note[0])} },
		func() *Plan { return &Plan{Shares: [][]byte{nil, fmt.Append(nil, note[0])}} },
		func() *Plan { return &Plan{Notes: map[string]any{"text": fmt.Sprint(note[0])}} },
	} {
		if err := WatchNotes(func() error { _, err := plan().ForLog(); return err }); !errors.Is(err, ErrLostNote) {
			t.Errorf("plan %d gave %v", i, err)
		}
	}
	if err := WatchNotes(func() error { return errors.New(note[0].Password) }); !errors.Is(err, ErrLostNote) {
		t.Error("an error's text is left for the coordinator to read")
	}
}

func TestAReaderOfTheLogMakesNoValueOfATypeThatItNames(t *testing.T) {
	w := noteWriter{}
	w.number(1)
	w.text(linkedTypes().names[reflect.TypeFor[*[1 << 46]byte]()]) // To make one is fatal.
	w.number(1)
	logged, _ := json.Marshal(storedPlan{Notes: report.Notes{"n": 5}, ExactNotes: map[string][]byte{"n": w.data}})
	var p Plan
	if err := json.Unmarshal(logged, &p); err != nil {
		t.Fatal(err)
	}
	if notes, err := report.NotesOf(p.Notes); err != nil || notes["n"] != 5.0 {
		t.Errorf("the report has %v, %v", notes, err)
	}
}

func TestALockIsTakenHoweverItIsNamedAndIsLeftFree(t *testing.T) {
	type lockPointer *sync.Mutex
	type named struct {
		mu   lockPointer
		seen map[int]int
	}
	type twice struct {
		*sync.Mutex
		again *sync.Mutex
		N     int
	}
	mu := new(sync.Mutex)
	expectKept(t, func() bool { return takenOver(t, &named{mu, map[int]int{1: 2}}).seen[1] == 2 },
		func() bool { return takenOver(t, &twice{mu, mu, 1}).N == 1 }, mu.TryLock)
}

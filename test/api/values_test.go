package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strconv"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

func TestEqualValuesGiveEqualBytesAndComeBackUnchanged(t *testing.T) {
	type value struct {
		Counts map[string]int64
		Floats []float64
		Text   string
		At     time.Time
	}
	want := value{
		Counts: map[string]int64{}, Floats: append(make([]float64, 200_000), math.Inf(1), 0.1),
		Text: "not UTF-8: \xff", At: time.Unix(1, 1).UTC(),
	}
	for i := range 100 {
		want.Counts[strconv.Itoa(i)] = math.MaxInt64 - int64(i)
	}
	data := lockstep.Encode(want)
	if !bytes.Equal(data, lockstep.Encode(want)) {
		t.Error("two encodings differ")
	}
	if got, err := lockstep.Decode[value](data); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the value has changed (%v)", err)
	}
}

func TestTypedCollectives(t *testing.T) {
	succeed(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		name := fmt.Sprint("rank", r.Rank())
		heard, broadcastErr := lockstep.Broadcast(ctx, r, 2, name)
		gathered, gatherErr := lockstep.Gather(ctx, r, 1, r.Rank())
		names, allGatherErr := lockstep.AllGather(ctx, r, name)
		sum, reduceErr := lockstep.Reduce(ctx, r, 1, 0.5, lockstep.Sum)
		got, want := fmt.Sprintln(heard, names, gathered, sum), "rank2 [rank0 rank1 rank2] [] 0\n"
		if r.Rank() == 1 {
			want = "rank2 [rank0 rank1 rank2] [0 1 2] 1.5\n"
		}
		if err := errors.Join(broadcastErr, gatherErr, allGatherErr, reduceErr); err != nil || got == want {
			return err
		}
		return lockstep.Fatal(fmt.Errorf("rank %d got %s", r.Rank(), got))
	}), locksteptest.Options{Ranks: 3}))
}

func TestTheFramesOfDeliverFollowTheMessagesAndNotThePairsOfRanks(t *testing.T) {
	const ranks, calls = 20, 10
	result := succeed(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) (err error) {
		for i := 0; i < calls && err == nil; i++ {
			_, err = lockstep.Deliver(ctx, r, []lockstep.Message[int]{{To: (r.Rank() + 1) % ranks}})
		}
		return err
	}), locksteptest.Options{Ranks: ranks}))
	var report struct{ Frames struct{ Data int } }
	json.Unmarshal(result.Report, &report)
	got := report.Frames.Data
	// A frame may be sent again, so this allows twice a barrier's and the messages'. One for each pair would be 380.
	if want := 2*(ranks-1) + ranks; got == 0 || got > 2*want*calls {
		t.Errorf("a call took %d frames, not %d", got/calls, want)
	}
}

func TestValuesThatFitNoRankFailTheJob(t *testing.T) {
	for reason, step := range map[string]lockstep.Step{
		"Scatter needs a value for each of the 2 ranks": func(ctx context.Context, r *lockstep.Round) error {
			_, err := lockstep.Scatter(ctx, r, 0, []int{1})
			return err
		},
		"AllToAll needs a value for each of the 2 ranks": func(ctx context.Context, r *lockstep.Round) error {
			_, err := lockstep.AllToAll(ctx, r, []int{1, 2, 3})
			return err
		},
		"a message is for rank 2": func(ctx context.Context, r *lockstep.Round) error {
			_, err := lockstep.Deliver(ctx, r, []lockstep.Message[int]{{To: 2}})
			return err
		},
	} {
		failWith(t, locksteptest.Run(t, once(step), locksteptest.Options{Ranks: 2}), "failed", reason)
	}
}

func TestRanksThatReduceDifferentTypesFailTheJob(t *testing.T) {
	failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) (err error) {
		if r.Rank() == 2 {
			_, err = lockstep.Reduce(ctx, r, 0, 0.5, lockstep.Sum)
		} else {
			_, err = lockstep.Reduce(ctx, r, 0, 1, lockstep.Sum)
		}
		return lockstep.Fatal(err)
	}), locksteptest.Options{Ranks: 3}), "failed", "decoding a value of type int")
}

func TestTheCacheLastsFromRoundToRoundOnOneWorker(t *testing.T) {
	program := lockstep.Program{Name: "cache", Plan: rounds(3), Step: func(_ context.Context, r *lockstep.Round) error {
		last := lockstep.Cached[int](r)
		if *last != r.Number()-1 {
			return lockstep.Fatal(fmt.Errorf("round %d found the cache of round %d", r.Number(), *last))
		}
		*last = r.Number()
		return nil
	}}
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 2}))
}

func TestANilPlanDoesNotCommit(t *testing.T) {
	program := once(func(context.Context, *lockstep.Round) error { return nil })
	program.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		if saved.Round == 0 {
			return &lockstep.Plan{}, nil
		}
		return nil, nil
	}
	failWith(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}), "failed", "return a plan with Commit set")
}

func TestAReduceThatWouldLoseItsValuesFailsTheJob(t *testing.T) {
	type count struct{ n int }
	failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		_, err := lockstep.AllReduce(ctx, r, count{1}, func(a, b count) count { return count{a.n + b.n} })
		return err
	}), locksteptest.Options{Ranks: 2}), "failed", "count has no exported fields")
}

func TestEncodeRefusesAStructOfWhichNothingWouldBeKept(t *testing.T) {
	type (
		hidden struct{ n int }
		shown  struct{ N int }
		tree   struct{ Children []*tree }
	)
	for _, test := range []struct {
		value   any
		refused bool
	}{
		{hidden{1}, true},
		{&hidden{1}, true},
		{[]hidden{}, true},
		{map[hidden]int{}, true},
		{map[int][1]hidden{}, true},
		{struct{ Inner hidden }{}, true},
		{&struct {
			sync.Mutex
			hidden
		}{}, true},
		{[]any{hidden{1}}, true},
		{map[string]any{"a": &struct{ Inner any }{hidden{1}}}, true},
		{[]any{shown{1}, nil}, false},
		{nil, false},
		{map[int]struct{}{}, false},
		{time.Now(), false},
		{big.NewInt(1), false},
		{tree{}, false},
		{struct{ shown }{}, false},
		{struct {
			N       int
			cache   hidden
			Omitted hidden `json:"-"`
		}{}, false},
	} {
		func() {
			defer func() {
				if p := recover(); (p != nil) != test.refused {
					t.Errorf("encoding a %T panicked with %v", test.value, p)
				}
			}()
			lockstep.Encode(test.value)
		}()
	}
}

func TestAStructThatEmbedsAPointerToATimeFailsTheJobWithASentence(t *testing.T) {
	type stamped struct{ *time.Time }
	failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		_, err := lockstep.Broadcast(ctx, r, 0, stamped{new(time.Now())})
		return err
	}), locksteptest.Options{Ranks: 2}), "failed", "give that field a name")
}

// comesBack reports whether a value is decoded as it was encoded, and fails the test if it changes silently.
func comesBack[T any](t *testing.T, value T) (back bool) {
	t.Helper()
	defer func() { _ = recover() }() // Encode has refused it.
	got, err := lockstep.Decode[T](lockstep.Encode(value))
	if err == nil && !reflect.DeepEqual(got, value) {
		t.Errorf("%#v came back as %#v", value, got)
	}
	return err == nil
}

func TestAPointerToTheZeroTimeNeverComesBackNil(t *testing.T) {
	type row struct{ At *time.Time }
	type rows struct {
		row
		Inner *row
		List  []row
		Pair  [2]*time.Time
		Named map[string]*row
		None  []row
	}
	zero, now := new(time.Time), new(time.Now().UTC())
	given := rows{row{zero}, &row{zero}, []row{{zero}, {}, {now}}, [2]*time.Time{nil, zero}, map[string]*row{"a": {zero}}, []row{}}
	got, err := lockstep.Decode[rows](lockstep.Encode(given))
	if err != nil || got.List[1].At != nil || !got.List[2].At.Equal(*now) || got.Pair[0] != nil || got.None == nil {
		t.Fatalf("it came back as %+v: %v", got, err)
	}
	for _, r := range []rows{got, given} {
		for i, at := range []*time.Time{r.At, r.Inner.At, r.List[0].At, r.Pair[1], r.Named["a"].At} {
			if at == nil || !at.IsZero() {
				t.Errorf("time %d is %v", i, at)
			}
		}
	}
	if !comesBack(t, new(time.Time)) || !comesBack(t, row{}) || !comesBack(t, &struct{ At time.Time }{}) {
		t.Error("a value that can be kept was refused")
	}
}

// serial encodes itself, and so does a struct that embeds it.
type serial byte

func (s serial) MarshalBinary() ([]byte, error) { return []byte{byte(s)}, nil }

func (s *serial) UnmarshalBinary(data []byte) error {
	*s = serial(data[0])
	return nil
}

func TestAValueThatWouldChangeIsRefusedAndNoOther(t *testing.T) {
	type (
		Variant struct{ ID, Position int }
		Sample  struct{ ID, Age int }
		joined  struct {
			Variant
			*Sample
		}
		shadowing struct {
			Variant
			ID string
		}
		tagged struct {
			A int `cbor:"n"`
			B int `cbor:"n,omitempty"`
		}
		stamped struct {
			time.Time
			Count int
		}
		counted struct {
			big.Int
			Count int
		}
		byNumber struct {
			A int `cbor:"1,keyasint"`
			B int `cbor:"01,keyasint"`
		}
		key     struct{ Shown, hidden int }
		Chained struct {
			*Chained
			N int
		}
		numbered struct {
			serial
			Count int
		}
	)
	at := time.Unix(5, 0).UTC()
	monrovia := at.In(time.FixedZone("", -(44*60 + 30)))
	for i, back := range []bool{
		comesBack(t, joined{Variant{7, 100}, &Sample{7, 30}}),
		comesBack(t, []shadowing{{}, {Variant{7, 100}, "a"}}),
		comesBack(t, map[int]*tagged{1: {1, 2}}),
		comesBack(t, byNumber{1, 2}),
		comesBack(t, stamped{at, 3}),
		comesBack(t, counted{*big.NewInt(9), 3}),
		comesBack(t, map[key]int{{1, 1}: 1, {1, 2}: 2}),
		comesBack(t, Chained{&Chained{nil, 2}, 1}),
		comesBack(t, numbered{7, 3}),
		comesBack(t, monrovia),
		comesBack(t, struct{ Times []*time.Time }{[]*time.Time{nil, &monrovia}}),
	} {
		if back {
			t.Errorf("value %d was not refused", i)
		}
	}
	for i, back := range []bool{
		comesBack(t, joined{Variant{0, 100}, &Sample{0, 30}}),
		comesBack(t, joined{Variant{0, 100}, nil}),
		comesBack(t, shadowing{Variant{0, 100}, "a"}),
		comesBack(t, stamped{at, 0}),
		comesBack(t, Chained{nil, 1}),
		comesBack(t, numbered{7, 0}),
		comesBack(t, map[time.Time][]time.Time{at: {at, {}}}),
	} {
		if !back {
			t.Errorf("value %d was refused", i)
		}
	}
}

func TestWhatIsDecodedIntoAnyHasTheTypesThatDecodeNames(t *testing.T) {
	got, err := lockstep.Decode[any](lockstep.Encode([]any{1, -1, float32(0.5), time.Unix(0, 0).UTC(), []int{}, struct{ N int }{1}}))
	want := []any{uint64(1), int64(-1), 0.5, "1970-01-01T00:00:00Z", []any{}, map[any]any{"N": uint64(1)}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, %v", got, err)
	}
}

// unset calls itself zero when it is -1.
type unset int

func (u unset) IsZero() bool { return u == -1 }

func TestATagLeavesOutOnlyWhatComesBack(t *testing.T) {
	type Counts struct {
		N int `json:"n,omitempty"`
	}
	type tagged struct {
		*Counts
		Float float64    `json:"f,omitempty"`
		Pair  [2]float32 `json:",omitzero"`
		List  []int      `cbor:"7,keyasint,omitempty"`
		Unset unset      `json:",omitzero"`
		Plain string
	}
	type listed struct {
		_    struct{} `cbor:",toarray"`
		N    int
		Rows map[[1]int][]*tagged
	}
	minusZero := math.Copysign(0, -1)
	for _, v := range []tagged{{}, {Counts: &Counts{}}, {Float: minusZero}, {Pair: [2]float32{1: float32(minusZero)}}, {Float: minusZero, List: []int{1}}, {Unset: -1}} {
		v.Plain = "a"
		want := listed{N: 3, Rows: map[[1]int][]*tagged{{1}: {nil, {Float: 2}, &v, {}}, {2}: nil}}
		got, err := lockstep.Decode[listed](lockstep.Encode(want))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v has changed (%v)", v, err)
		} else if back := got.Rows[[1]int{1}][2]; fmt.Sprint(back.Float, back.Pair) != fmt.Sprint(v.Float, v.Pair) {
			t.Errorf("%+v has lost a sign", v)
		}
	}
}

func TestOmitzeroKeepsAnEmptySliceOrMapWhateverIsBesideIt(t *testing.T) {
	type Base struct {
		Note string `json:",omitempty"`
	}
	type Inner struct {
		Denied []int `json:",omitzero"`
	}
	type settings struct {
		*Base
		Inner
		Float   float64 `json:",omitempty"`
		When    *time.Time
		Allowed []int          `json:",omitzero"`
		Counts  map[string]int `json:",omitzero"`
	}
	for _, unset := range []settings{{}, {Base: &Base{}}, {Float: math.Copysign(0, -1)}, {When: &time.Time{}}} {
		empty := unset
		empty.Allowed, empty.Denied, empty.Counts = []int{}, []int{}, map[string]int{}
		for _, want := range []settings{unset, empty} {
			if got, err := lockstep.Decode[settings](lockstep.Encode(want)); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%#v has become %#v (%v)", want, got, err)
			}
		}
	}
}

func TestANaNKeepsItsBits(t *testing.T) {
	for _, bits := range []uint64{0x7ff80000000007a2, 0x7ff00000000007a2, 0xfff8000000000000} {
		if got, err := lockstep.Decode[[]float64](lockstep.Encode([]float64{math.Float64frombits(bits)})); err != nil || math.Float64bits(got[0]) != bits {
			t.Errorf("%x has changed (%v)", bits, err)
		}
	}
	if got, err := lockstep.Decode[float32](lockstep.Encode(math.Float32frombits(0xffc00001))); err != nil || math.Float32bits(got) != 0xffc00001 {
		t.Errorf("a float32 has become %x (%v)", math.Float32bits(got), err)
	}
	if comesBack(t, []float32{math.Float32frombits(0x7f800001)}) {
		t.Error("a signalling float32 was not refused")
	}
}

func TestAnInterfaceOrAPointerComesBackTheSameOrIsAnError(t *testing.T) {
	type holder struct {
		Any  any
		List *[]int
	}
	for i, back := range []bool{
		comesBack(t, map[string]any{"count": 1}), comesBack(t, map[any]int{int64(1): 1}), comesBack(t, []holder{{Any: []any{float32(1)}}}),
		comesBack(t, &holder{Any: []int(nil)}), comesBack(t, holder{List: new([]int)}), comesBack(t, new(*int)), comesBack(t, []*any{new(any)}),
	} {
		if back {
			t.Errorf("value %d was not refused", i)
		}
	}
	if !comesBack(t, holder{[]any{nil, "a", 0.5, true, uint64(1), int64(-1), []byte{1}, map[any]any{"k": "v"}}, &[]int{}}) {
		t.Error("a value that can be kept was refused")
	}
	named, namedErr := lockstep.Decode[map[string]int](lockstep.Encode(map[string]any{"count": 1}))
	_, listErr := lockstep.Decode[[]int](lockstep.Encode(new([]int)))
	if err := errors.Join(namedErr, listErr); err != nil || named["count"] != 1 {
		t.Errorf("types that have no interface and no pointer gave %v, %v", named, err)
	}
	failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		_, err := lockstep.Broadcast[any](ctx, r, 0, 1)
		return err
	}), locksteptest.Options{Ranks: 2}), "failed", "would come back changed")
	failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		_, err := lockstep.AllReduce[any](ctx, r, "kept", func(_, _ any) any { return 1 })
		return err
	}), locksteptest.Options{Ranks: 2}), "failed", "would come back changed")
}

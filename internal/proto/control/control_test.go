package control

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lockstep/internal/proto/wire"
)

func FuzzMessages(f *testing.F) {
	for _, v := range []any{Hello{Ticket: Ticket{Job: 1}, Revocations: []Revocation{{}}}, Up{Heartbeat: &Heartbeat{}}, Down{Start: &Start{}}} {
		seed, _ := wire.EncodeMessage(v)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []any{&Hello{}, &Up{}, &Down{}} {
			if wire.ReadMessage(bytes.NewReader(data), MaxHello(1), v) != nil {
				continue
			}
			if _, err := wire.EncodeMessage(v); err != nil {
				t.Errorf("what was read cannot be written: %v", err)
			}
		}
	})
}

func TestMessagesThatNameEveryRankFitTheirLimitsInTheLargestJob(t *testing.T) {
	const ranks, highest = wire.MaxRanks, math.MaxUint64
	peers := slices.Repeat([]wire.Peer{{Rank: ranks, Incarnation: highest}}, ranks)
	revocations := slices.Repeat([]Revocation{{Rank: ranks, Floor: highest, Epoch: math.MaxUint32, Signature: make([]byte, 16)}}, ranks)
	if hello, _ := wire.EncodeMessage(Hello{Revocations: revocations}); len(hello) > MaxHello(ranks) {
		t.Errorf("a hello has %d bytes, and may have %d", len(hello), MaxHello(ranks))
	}
	down := Down{
		Roster: slices.Repeat([]wire.Incarnation{highest}, ranks), Changes: peers, Revocations: revocations,
		Start: &Start{Common: make([]byte, MaxPlan)},
	}
	if err := Write(io.Discard, down); err != nil {
		t.Error(err)
	}
}

func TestRostersAndSetsOfRanksArriveAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, ranks := range []int{1, 2, 9, 100, wire.MaxRanks} {
		for _, unusualOneIn := range []int{1, 3, 50, math.MaxInt} {
			sent := Down{Missing: NewRankSet(ranks)}
			for r := range ranks {
				incarnation := wire.NewIncarnation(1, uint32(r)+1)
				if random.IntN(unusualOneIn) == 0 {
					incarnation = []wire.Incarnation{0, 0, 1, math.MaxUint64, wire.Incarnation(random.Uint64())}[random.IntN(5)]
					sent.Missing.Add(wire.Rank(r))
				}
				sent.Roster = append(sent.Roster, incarnation)
			}
			var line bytes.Buffer
			var got Down
			if err := errors.Join(Write(&line, sent), wire.ReadMessage(&line, MaxMessage, &got)); err != nil || !reflect.DeepEqual(got, sent) {
				t.Errorf("%d ranks, of which one in %d is unusual, arrive changed: %v", ranks, unusualOneIn, err)
			}
		}
	}
}

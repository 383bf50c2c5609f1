package control

import (
	"bytes"
	"io"
	"math"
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

package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

func oneMorsel(_ skew.Side, s split.Span) []split.Span { return []split.Span{s} }

// planJoin plans the first round of a join whose tables have 64 row groups for each rank.
func planJoin(a Attendance) (*Progress, []plan.Share) {
	p, table := &Progress{}, slices.Repeat(groups{{Rows: 100, Bytes: 100}}, 64*a.Ranks)
	p.Attend(a, [2]Source{table, table})
	_, shares := p.Plan(Wish{Stages: stages, Reads: [2]bool{true, true}, Parts: 1, Morsels: oneMorsel})
	return p, shares
}

// watchLinks returns a dealer that has seen up to 15 s of a round, which takes so long on links of 1e6. It stops when that regroups.
func watchLinks(ranks int, takes time.Duration, busy bool, rate func(rank int) float64) *Dealer {
	p, _ := planJoin(Attendance{Ranks: ranks})
	d := NewDealer(p, Terms{Takes: takes, TakesAt: func(rate float64) time.Duration { return time.Duration(float64(takes) * 1e6 / rate) }})
	present := make([]Presence, ranks)
	for now := time.Second; now < 15*time.Second && !d.regroups; now += time.Second / 2 {
		for rank := range present {
			rate := min(rate(rank), 1e6)
			present[rank] = Presence{Worker: uint64(1 + rank), Rate: int64(rate), Busy: busy || rate < 1e6}
		}
		d.Deal(now, present)
	}
	return d
}

func TestThreeSpeedsOfLinkGetThreePortionsWithinSeconds(t *testing.T) {
	d := watchLinks(18, 10*time.Second, true, func(rank int) float64 { return []float64{1e6, 0.5e6, 0.25e6}[rank%3] })
	if want := slices.Repeat([]byte{64, 28, 14}, 6); !d.regroups || d.now > 4*time.Second || !slices.Equal(d.links.portions, want) {
		t.Errorf("after %v, the portions are %v", d.now, d.links.portions)
	}
}

func TestAVerySlowLinkGetsNoPortionForReadingsThatAreTooHigh(t *testing.T) {
	const ranks = 16
	readings := 0
	d := watchLinks(ranks, 10*time.Second, false, func(rank int) float64 {
		if readings++; rank < 6 {
			return 1e6
		}
		return []float64{0.06e6, 0.11e6, 0.1e6}[(readings-1)/ranks%3]
	})
	if !d.regroups || d.links.spared.Len() != ranks-6 {
		t.Errorf("after %v, the portions are %v", d.now, d.links.portions)
	}
}

func TestAFewSlowLinksAreSparedOnlyInALongRound(t *testing.T) {
	for takes, ends := range map[time.Duration]bool{100 * time.Second: true, 5 * time.Second: false} {
		d := watchLinks(36, takes, true, func(rank int) float64 { return []float64{0.375e6, 1e6}[min(rank/2, 1)] })
		if d.regroups != ends || ends && !slices.Equal(d.links.spared, plan.Below(2)) {
			t.Errorf("a round of %v has ended: %v, and spares %v", takes, d.regroups, d.links.spared)
		}
	}
}

// A third of the workers have ended their downloads at the full rate. The others share a bottleneck, so that any may have a tenth for a while.
func TestLinksThatGoUpAndDownEndNoRound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d := watchLinks(300, 40*time.Second, false, func(rank int) float64 {
		if rank%3 == 0 {
			return 1e6
		}
		return 0.1e6 + 0.6e6*random.Float64()
	})
	if d.regroups || d.links.portions != nil {
		t.Errorf("after %v, the portions are %v", d.now, d.links.portions)
	}
}

func TestRowsAndBucketsFollowThePortionsAsFarAsMemoryAllows(t *testing.T) {
	for name, c := range map[string]struct {
		Attendance
		want []int // in 64ths
	}{
		"as asked":      {Attendance{Portions: []byte{64, 16, 32, 16}}, []int{32, 8, 16, 8}},
		"one away":      {Attendance{Portions: []byte{48, 64, 8, 8}, Absent: plan.Ranges{{From: 1, To: 2}}}, []int{48, 0, 8, 8}},
		"one not known": {Attendance{Portions: []byte{48, 0, 32, 16}}, []int{24, 16, 16, 8}},
		"two must hold": {Attendance{Portions: []byte{64, 4, 8, 4}, Least: 2}, []int{32, 8, 16, 8}},
		"all must hold": {Attendance{Portions: []byte{64, 4, 8, 4}, Least: 4}, []int{16, 16, 16, 16}},
		"other ranks":   {Attendance{Portions: []byte{64, 4}}, []int{16, 16, 16, 16}},
	} {
		c.Ranks = 4
		p, shares := planJoin(c.Attendance)
		for rank, buckets := range p.served(&p.Set) {
			rows := int64(0)
			for _, m := range slices.Concat(shares[rank].Morsels...) {
				rows += m.Rows()
			}
			if buckets.Len() != c.want[rank] || rows != int64(2*4*100*c.want[rank]) {
				t.Errorf("%s: rank %d has %d buckets and %d rows", name, rank, buckets.Len(), rows)
			}
		}
	}
}

func TestOnlyAWholeBuildOutlastsARegrouping(t *testing.T) {
	p, _ := planJoin(Attendance{Ranks: 2})
	saved := func(rank int) Seal {
		return Seal{Seal: plan.Seal{Share: rank, Units: p.served(&p.Set)[rank], Done: plan.Done{Where: []byte{1}}}}
	}
	rows := Seal{Seal: plan.Seal{Work: 1, Units: plan.Below(1)}}
	if p.IsWorthTaking([]Seal{saved(0)}) || !p.IsWorthTaking([]Seal{saved(0), saved(1)}) || !p.IsWorthTaking([]Seal{saved(0), rows}) {
		t.Error("half a build is kept, or a whole one or some rows are not")
	}
}

func TestAMissingRanksRowsAreDealtInEvenPartsWhileOthersStillUpload(t *testing.T) {
	const ranks = 40
	p, _ := planJoin(Attendance{Ranks: ranks})
	rows := slices.Repeat(groups{{Rows: 100, Bytes: 100}}, 64*ranks).Offsets()
	d := NewDealer(p, Terms{
		Divide: func(s split.Span, n int) []split.Span { return rows.Divide(s, n, 0) },
		Pieces: func(split.Span) []plan.Piece { return nil },
	})
	present, dealt := make([]Presence, ranks), int64(0)
	for rank := range present {
		present[rank] = Presence{Worker: uint64(1 + rank), Missing: rank >= ranks-2}
	}
	d.Deal(0, present)
	for rank := range ranks - 2 { // Nobody has sealed a row yet.
		now := 10*time.Second + time.Duration(rank)*2*tick
		must(t, d.Sealed(now, Seal{Rank: rank, Worker: uint64(1 + rank), Seal: plan.Seal{Says: plan.Encoded}}))
		for _, o := range d.Deal(now, present) {
			if len(o.Deals) != 1 || o.Deals[0].Morsel.Rows() > 6400/4 {
				t.Fatalf("a worker is dealt %+v", o.Deals)
			}
			dealt += o.Deals[0].Morsel.Rows()
		}
	}
	if dealt != 2*6400 {
		t.Errorf("%d rows were dealt", dealt)
	}
}

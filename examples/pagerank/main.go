// Pagerank ranks the pages of a made-up web, one iteration a round, until the
// scores settle. Its argument is the number of pages. Workers may die at any
// time: the answer stays the same to the last digit.
//
//	lockstep run ./examples/pagerank --args 1000000 --out scores --workers 16
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"lockstep"
)

var pagerank = lockstep.Program{Name: "pagerank", Inputs: lockstep.NoInputs, Plan: plan, Step: step}

func main() { lockstep.Main(pagerank) }

// Scores are whole numbers of millionths. Batches arrive in any order, and
// sums of floats would depend on it, so a replacement would not send what its
// predecessor did.
const (
	average = 1_000_000
	damping = 85  // percent
	settled = 100 // mean change of a score in one iteration
)

// What a round is for.
const (
	iterate = "iterate"
	write   = "write"
)

var words = binary.LittleEndian

// plan runs in the coordinator before each round, and sees what the ranks
// reported in the one before.
func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	pages, err := strconv.Atoi(string(saved.Args))
	if err != nil || pages < 1 {
		return nil, lockstep.Refuse(fmt.Errorf("the argument %q is not a number of pages", saved.Args))
	}
	next := iterate
	if saved.Round > 0 {
		if saved.Plan.Label == write {
			return &lockstep.Plan{Commit: true}, nil
		}
		changes, err := lockstep.DecodeAll[uint64](saved.Reports)
		if err != nil {
			return nil, err
		}
		var change uint64
		for _, c := range changes {
			change += c
		}
		if change < settled*uint64(pages) {
			next = write
		}
	}
	return &lockstep.Plan{Label: next, Common: []byte(next)}, nil
}

// shard is the pages of one rank: those whose number leaves that remainder.
type shard struct {
	*lockstep.Round
	pages  int
	scores []uint64
}

func (s *shard) page(i int) int { return i*s.Ranks() + int(s.Rank()) }

func step(ctx context.Context, r *lockstep.Round) error {
	s, err := load(ctx, r)
	if err != nil {
		return err
	}
	if string(r.Common()) == write {
		return s.write(ctx)
	}
	inflow := make([]uint64, len(s.scores))
	err = r.AllToAll(ctx, s.spread, lockstep.EachBatch(func(_ lockstep.Rank, pairs []byte) error {
		for ; len(pairs) > 0; pairs = pairs[16:] {
			inflow[words.Uint64(pairs)] += words.Uint64(pairs[8:])
		}
		return nil
	}))
	if err != nil {
		return err
	}
	var change uint64
	for i, old := range s.scores {
		s.scores[i] = damped(inflow[i])
		change += max(s.scores[i], old) - min(s.scores[i], old)
	}
	r.Save("scores", lockstep.Encode(s.scores))
	r.Report(lockstep.Encode(change))
	return nil
}

func damped(inflow uint64) uint64 { return ((100-damping)*average + damping*inflow) / 100 }

// load returns the scores as of the last saved round, whoever saved them.
func load(ctx context.Context, r *lockstep.Round) (*shard, error) {
	state, err := r.Load(ctx, "scores")
	if err != nil {
		return nil, err
	}
	s := &shard{Round: r}
	s.pages, _ = strconv.Atoi(string(r.Args())) // plan has checked it
	if state != nil {
		s.scores, err = lockstep.Decode[[]uint64](state)
		return s, err
	}
	for i := 0; s.page(i) < s.pages; i++ {
		s.scores = append(s.scores, average)
	}
	return s, nil
}

// spread gives each page's score, in equal parts, to the pages it links to.
func (s *shard) spread(ctx context.Context, out *lockstep.Sender) error {
	batches := make([][]byte, s.Ranks())
	for i, score := range s.scores {
		targets := links(s.page(i), s.pages)
		for _, target := range targets {
			to := target % s.Ranks()
			batches[to] = words.AppendUint64(batches[to], uint64(target/s.Ranks()))
			batches[to] = words.AppendUint64(batches[to], score/uint64(len(targets)))
		}
	}
	for to, batch := range batches {
		if err := out.Send(ctx, lockstep.Rank(to), batch); err != nil {
			return err
		}
	}
	return nil
}

func (s *shard) write(ctx context.Context) error {
	file, err := s.Output(ctx, ".csv")
	if err != nil {
		return err
	}
	lines := bufio.NewWriter(file)
	for i, score := range s.scores {
		fmt.Fprintf(lines, "%d,%d\n", s.page(i), score)
	}
	if err := lines.Flush(); err != nil {
		return err
	}
	return file.Commit(int64(len(s.scores)))
}

// links returns where a page points. Pages with low numbers are popular.
func links(page, pages int) []int {
	random := rand.New(rand.NewPCG(uint64(page), 0))
	targets := make([]int, 1+random.IntN(8))
	for i := range targets {
		targets[i] = random.IntN(1 + random.IntN(pages))
	}
	return targets
}

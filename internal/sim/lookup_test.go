package sim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/exchange"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// lookup is a join by collectives, with a milestone, in which work changes rank. In round 1
// the ranks build partitions. In every round they ask the owners of their rows' keys for
// answers, and may leave the rows to a later round. Each owner flags the keys that it is asked
// for, and decides once that its flags are final.
type lookup struct {
	w *world
	// A replacement leaves its rows if the round is older than lostLimit, and each wave has one row of a share.
	lostLimit time.Duration
	waves     int
	tasks     map[string]*lookupTask   // by a plan's State
	results   map[string]*lookupResult // by a checkpoint's key
}

// A row is its number, and also the key that it asks for. No other row sets that key's flag.
type row uint32

// These count, among a world's events, what became of the rows in saved rounds.
const (
	leftReplaced event.Kind = "left by a replacement"
	leftLate     event.Kind = "left by a late rank"
	sparseRound  event.Kind = "round with few askers"
)

type lookupTask struct {
	shares         [][]row // by rank
	left           []row   // by earlier rounds, and not given out in this one
	askers         []wire.Rank
	decided        []bool // by rank
	last, leftover bool
}

type lookupResult struct {
	partition, flags uint64
	written          map[row]uint64 // the answers
	left             event.Kind
	decided          bool
}

func newLookup(w *world) program {
	w.unrepeatable = false // Its steps are deterministic.
	return &lookup{
		w: w, lostLimit: pick(w, 1, 1, time.Second, 3*time.Second), waves: pick(w, 1, 2, 3),
		tasks: map[string]*lookupTask{}, results: map[string]*lookupResult{},
	}
}

func (l *lookup) ranks() int { return l.w.config.Ranks }

// shareOf returns the rows that a rank is first given in a round. Some ranks have none.
func (l *lookup) shareOf(r wire.Rank, round wire.Round) (rows []row) {
	for wave := range min((int(r)+int(round))%4, l.waves) {
		rows = append(rows, row((int(round)*l.waves+wave)*l.ranks()+(int(r)+wave+1)%l.ranks()))
	}
	return rows
}

func (l *lookup) ownerOf(key row) wire.Rank { return wire.Rank(int(key) % l.ranks()) }

func (l *lookup) flagOf(key row) uint64 { return 1 << (int(key) / l.ranks()) }

func answerOf(partition uint64, key row) uint64 { return partition * uint64(2*key+1) }

// buildBatches returns one rank's part of another's partition.
func buildBatches(from, to wire.Rank) (batches [][]byte) {
	rng := rand.New(rand.NewPCG(uint64(from), uint64(to)))
	for range rng.IntN(3) {
		batches = append(batches, noise[rng.IntN(len(noise)/2):][:batchSizes[rng.IntN(len(batchSizes))]])
	}
	return batches
}

func (l *lookup) plan(last *joblog.Plan, save *joblog.Save) *joblog.Plan {
	t := &lookupTask{shares: make([][]row, l.ranks()), decided: make([]bool, l.ranks())}
	round := wire.Round(1)
	var helpers []wire.Rank
	if save != nil {
		before := l.tasks[string(last.State)]
		round, t.left = save.Round+1, slices.Clone(before.left)
		for r, c := range save.Checkpoints {
			result := l.results[c.State["state"].Key]
			t.decided[r] = before.decided[r] || result.decided
			if result.left != "" {
				t.left = append(t.left, before.shares[r]...)
			}
			if result.left != leftLate {
				helpers = append(helpers, wire.Rank(r))
			}
		}
	}
	t.leftover = round > l.w.rounds
	if t.leftover && len(t.left) == 0 && !slices.Contains(t.decided, false) {
		return &joblog.Plan{Commit: true}
	}
	for r := range wire.Rank(l.ranks()) {
		if !t.leftover {
			t.shares[r] = l.shareOf(r, round)
		} else if slices.Contains(helpers, r) {
			n := min(len(t.left), l.waves)
			t.shares[r], t.left = t.left[:n], t.left[n:]
		}
		if round == 1 || len(t.shares[r]) > 0 {
			t.askers = append(t.askers, r)
		}
	}
	t.last = round >= l.w.rounds && len(t.left) == 0
	name := strconv.AppendInt(nil, int64(len(l.tasks)), 10)
	l.tasks[string(name)] = t
	return &joblog.Plan{Common: name, State: name, ReplaceSlow: true}
}

func (l *lookup) checkSave(_, save *joblog.Save) {
	w := l.w
	task := l.tasks[string(w.log.Rounds[len(w.log.Rounds)-1].Plan.State)]
	if len(task.askers) < l.ranks() {
		w.seen[sparseRound]++
	}
	for r, c := range save.Checkpoints {
		key := c.State["state"].Key
		if _, ok := w.durable[key]; !ok {
			w.violate("promise 2: round %d was saved before rank %d's checkpoint was durable", save.Round, r)
			return
		}
		result := l.results[key]
		if result.left != "" {
			w.seen[result.left]++
		}
	}
}

// checkOutput requires every row once with its answer, and every owner's decision once with all of its flags.
func (l *lookup) checkOutput(files []joblog.File) {
	w, partitions, flags := l.w, make([]uint64, l.ranks()), make([]uint64, l.ranks())
	unwritten := map[row]bool{}
	for r := range wire.Rank(l.ranks()) {
		for to := range wire.Rank(l.ranks()) {
			for _, batch := range buildBatches(r, to) {
				partitions[to] += exchange.Sum(batch)
			}
		}
		for round := range w.rounds {
			for _, key := range l.shareOf(r, round+1) {
				unwritten[key] = true
				flags[l.ownerOf(key)] |= l.flagOf(key)
			}
		}
	}
	decisions := make([]int, l.ranks())
	for i, f := range files {
		r, result := i%l.ranks(), l.results[f.Handle]
		for key, answer := range result.written {
			if !unwritten[key] || answer != answerOf(partitions[l.ownerOf(key)], key) {
				w.violate("promise 1: %s has a row twice, or with a wrong answer", f.Key)
			}
			delete(unwritten, key)
		}
		if result.decided {
			decisions[r]++
			if result.flags != flags[r] {
				w.violate("promise 1: %s was decided with the flags %b, and not %b", f.Key, result.flags, flags[r])
			}
		}
	}
	if len(unwritten) > 0 || slices.ContainsFunc(decisions, func(n int) bool { return n != 1 }) {
		w.violate("promise 1: %d rows are not published, and the owners have decided %v times", len(unwritten), decisions)
	}
}

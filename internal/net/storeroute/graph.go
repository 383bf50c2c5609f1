package storeroute

import (
	"math"
	"time"

	"lockstep/internal/limits"
	"lockstep/internal/proto/wire"
)

// The route may use these shares of a prefix's requests. Inputs and outputs need the rest.
const readShare, writeShare = 0.85, 0.45

// pointersPerSecond is how many a job asks its coordinator to pass on.
const pointersPerSecond = 8000

const (
	// requestTime is a write, a pointer and a read on S3, if the slower of several count.
	requestTime = 150 * time.Millisecond
	// One more hop must save hopPenalty to be worth its bytes on every link. A large job has more of those for each
	// rank, so there it must save hopPerRank. See journal/fewer-trips-through-the-store.md.
	hopPenalty, hopPerRank = 400 * time.Millisecond, 1500 * time.Microsecond
)

// graph says who writes for whom. If every rank wrote for every other, an all-to-all of 1,000 would take a million reads.
// So rank r writes only for the ranks r*degree to r*degree+degree-1, modulo their number: a generalized de Bruijn graph.
// A grid with as many hops would need that many reads for each of its dimensions.
type graph struct{ ranks, degree, hops int }

// newGraph returns the graph in which an all-to-all takes the least time. Up to about 60 ranks that has one hop.
func newGraph(ranks int) graph {
	best := graph{ranks, ranks, 1}
	penalty := max(hopPenalty, hopPerRank*time.Duration(ranks))
	cost := func(g graph) time.Duration { return g.oneWay(1) + time.Duration(g.hops)*penalty }
	for hops := 2; 1<<hops <= ranks; hops++ {
		g := graph{ranks, 2, hops}
		for math.Pow(float64(g.degree), float64(hops)) < float64(ranks) {
			g.degree++
		}
		if cost(g) < cost(best) {
			best = g
		}
	}
	return best
}

// pause returns how long a rank must write nothing after it has caused so many requests and pointers.
func (g graph) pause(writes, reads, pointers int) time.Duration {
	seconds := max(float64(writes)/(writeShare*limits.PrefixWrites), float64(reads)/(readShare*limits.PrefixReads), float64(pointers)/pointersPerSecond)
	return time.Duration(seconds * float64(g.ranks) * float64(time.Second))
}

// readsPerObject returns how many an object should cause at most. Fewer would not shorten the pause after it, or the wait for its write.
// With more, each reader would wait for the others' bytes to be written, and all ranks' reads would come in bursts that S3 refuses.
func (g graph) readsPerObject() int {
	return int(math.Ceil(float64(max(g.pause(1, 0, 0), requestTime)) / float64(g.pause(0, 1, 0))))
}

// oneWay returns how long a frame may take while a share of all pairs send.
func (g graph) oneWay(share float64) time.Duration {
	return time.Duration(g.hops) * (time.Duration(share*float64(g.pause(1, g.degree, g.degree))) + requestTime)
}

// RoundTrip returns about how long a small request and its reply take, while all of so many ranks call all.
func RoundTrip(ranks int) time.Duration { return 2 * newGraph(ranks).oneWay(1) }

// Shape returns how often a frame among so many ranks is written and read, for how many ranks each writes, and how many objects that takes.
func Shape(ranks int) (hops, receivers int, objects float64) {
	g := newGraph(ranks)
	receivers = min(g.degree, ranks-1)
	return g.hops, receivers, max(float64(receivers)/float64(g.readsPerObject()), 1)
}

// next returns the rank after from on the shortest way to another. Each hop appends one digit of the distance.
func (g graph) next(from, to wire.Rank) wire.Rank {
	first := int(from) * g.degree % g.ranks
	for reached, digit := first, 1; ; reached, digit = reached*g.degree%g.ranks, digit*g.degree {
		if distance := (int(to) - reached + g.ranks) % g.ranks; distance < digit*g.degree {
			return wire.Rank((first + distance/digit) % g.ranks)
		}
	}
}

// writesFor reports whether a rank is the next of another on some way.
func (g graph) writesFor(from, to wire.Rank) bool { return from != to && g.next(from, to) == to }

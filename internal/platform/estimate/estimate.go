// Package estimate is a model of how long a round and a job take and what they cost, and
// chooses a number of workers by it. It does no I/O.
//
// A job's time is its launch, then its phases one after another, then a wait for
// the store after each round and at the end. Within a phase the two directions of
// a worker's link and its cores work at once, so the busiest of them counts.
// journal/estimate.md compares the model with measured runs.
package estimate

import (
	"cmp"
	"math"
	"time"

	"lockstep/internal/limits"
	"lockstep/internal/net/storeroute"
	"lockstep/internal/report"
)

// Phase is a stretch of one rank's work in which reading, exchanging, computing
// and writing overlap.
type Phase struct {
	// Read and Written are bytes from and to the store. Exchanged is the bytes sent
	// to other ranks, from which the rank is taken to receive as many.
	Read, Exchanged, Written int64
	// AllToAlls is how many of those the exchange takes, and Requests how many small reads Read does.
	AllToAlls, Requests int
	// CPU is the time that one core would need for the program's own code.
	CPU time.Duration
}

// Work is what a program expects a job to take.
type Work struct {
	Rounds int
	// Phases come one after another, and cover all rounds.
	Phases []Phase
	// Memory is what a worker should have, in bytes.
	Memory int64
	// Notes go into a dry run's report, as JSON.
	Notes map[string]any
}

// Model is a job's workers.
type Model struct {
	limits.Limits
	Ranks, Spares  int
	Grid, ViaStore bool
}

// What Lockstep itself does.
const (
	// linkUse is the part of a link's rate that is left after headers, and the
	// moments when it waits for a window to open.
	linkUse = 0.9
	// busyCores is how many cores one worker's pipeline keeps busy, and busyConnections how many to the store.
	busyCores, busyConnections = 2, 4
	// Moving a byte through TLS and the kernel costs cpuPerByte seconds at each end.
	// An S3 server also hashes and stores it, which costs storeCPUPerByte.
	cpuPerByte, storeCPUPerByte = 1e-9, 3e-9
	// Starting a worker, making one end of a link, and passing a frame on cost so many seconds of CPU.
	cpuPerStart, cpuPerLink, cpuPerFrame = 0.05, 0.001, 20e-6
	// An all-to-all waits hopSeconds at each hop for the last rank's frames, which have so many bytes of headers.
	hopSeconds, frameBytes = 0.02, 150
	// servicesStart is the seconds until a coordinator launches workers.
	servicesStart = 0.15
	// requestBytes is the size of a request for rows, and of a part of an upload.
	requestBytes = 48 << 20
	// The coordinator plans a job and claims its location in so many requests, each
	// of which waits for the one before. It publishes the output likewise.
	planningSteps, publishSteps = 12, 6
)

// Job returns the estimate for a whole job.
func (m Model) Job(work Work) *report.Estimate {
	n, links := float64(m.Ranks), float64(m.Ranks-1)
	if m.Grid {
		links = 2 * math.Sqrt(n)
	}
	read, write := m.slowestRequests()
	e := &report.Estimate{Rounds: work.Rounds, MemoryNeeded: work.Memory, WorkSeconds: m.workSeconds(work.Phases)}
	e.LaunchSeconds = servicesStart + max(m.lastStart()+(cpuPerStart+links*cpuPerLink)/m.cores(), planningSteps*min(write, limits.WriteWait))
	e.WaitSeconds = float64(work.Rounds)*(read+2*write) + publishSteps*write
	e.Seconds = e.LaunchSeconds + e.WorkSeconds + e.WaitSeconds

	var storeReads, storeWrites float64
	for _, phase := range work.Phases {
		in, exchanged, out := m.traffic(phase)
		e.BytesRead, e.BytesExchanged, e.BytesWritten = e.BytesRead+int64(n*in), e.BytesExchanged+int64(n*exchanged), e.BytesWritten+int64(n*out)
		reads, writes := m.exchangeRequests(phase)
		storeReads, storeWrites = storeReads+n*(reads+float64(phase.Read)/requestBytes), storeWrites+n*(writes+float64(phase.Written)/requestBytes)
	}
	// A worker is billed from its own start, which is halfway through the launch on average.
	billed := float64(m.Ranks+m.Spares) * (e.Seconds - e.LaunchSeconds/2)
	const requestsPerRound = 4 // for footers and a checkpoint, and to begin and publish a file
	others := int64(m.Ranks * work.Rounds * requestsPerRound)
	e.Cost = report.Usage{
		Invocations: m.Ranks + m.Spares, GBSeconds: report.GBSeconds(billed, m.Memory), BytesDirect: e.BytesExchanged,
		StoreReads: int64(storeReads) + others, StoreWrites: int64(storeWrites) + others,
	}.Cost(m.TransferPrice)
	return e
}

// Round returns the time of one round. It begins with a read, and ends with every rank's
// last write and an entry in the log.
func (m Model) Round(phases []Phase) time.Duration {
	read, write := m.slowestRequests()
	return time.Duration((m.workSeconds(phases) + read + 2*write) * float64(time.Second))
}

// TransferTime returns how long a worker runs for the TransferPrice of what it sends in some phases.
func (m Model) TransferTime(phases []Phase) time.Duration {
	if m.TransferPrice == 0 {
		return 0
	}
	second := report.Usage{GBSeconds: report.GBSeconds(1, m.Memory)}
	for _, p := range phases {
		_, exchanged, _ := m.traffic(p)
		second.BytesDirect += int64(exchanged)
	}
	cost := second.Cost(m.TransferPrice)
	return time.Duration(min(cost.Transfer/cost.Lambda*float64(time.Second), float64(limits.LongestLifetime)))
}

// exchangeRequests returns those that a rank makes to exchange through the store. At each hop of each all-to-all it writes
// an object or a few, and reads a range from every rank that sends to it. Each further object is one more of both.
func (m Model) exchangeRequests(p Phase) (reads, writes float64) {
	if !m.ViaStore || m.Ranks == 1 {
		return 0, 0
	}
	const objectSize = 8 << 20 // a tenth of a second of Lambda's link
	_, senders, objects := storeroute.Shape(m.Ranks)
	further := float64(p.Exchanged) / objectSize
	return m.hops() * (float64(p.AllToAlls*senders) + further), m.hops() * (float64(p.AllToAlls)*objects + further)
}

func (m Model) hops() float64 {
	switch {
	case m.ViaStore:
		hops, _, _ := storeroute.Shape(m.Ranks)
		return float64(hops)
	case m.Grid:
		return 2
	}
	return 1
}

// traffic returns a phase's bytes from the store, to or from peers, and to the store.
func (m Model) traffic(p Phase) (read, exchanged, written float64) {
	if m.ViaStore {
		return float64(p.Read) + m.hops()*float64(p.Exchanged), 0, float64(p.Written) + m.hops()*float64(p.Exchanged)
	}
	return float64(p.Read), m.hops() * float64(p.Exchanged), float64(p.Written)
}

// rankReads is how many small reads a rank does in a second, with 16 in flight.
const rankReads = 400

// workSeconds adds up, for each phase, the time of whichever is busiest: the link, a
// worker's cores, or those of the whole machine.
func (m Model) workSeconds(phases []Phase) (total float64) {
	n, rate, burst := float64(m.Ranks), linkUse*float64(m.LinkRate), float64(m.LinkBurst)
	down, up := burst, burst // what is left of it
	for _, p := range phases {
		read, exchanged, written := m.traffic(p)
		frames := float64(p.AllToAlls) * (n - 1) * m.hops()
		cpu := p.CPU.Seconds() + (read+written+2*exchanged)*cpuPerByte + frames*cpuPerFrame
		seconds := cpu / m.cores()
		if m.SharedStore {
			seconds = max(seconds, n*(cpu+(read+written)*storeCPUPerByte)/float64(m.SharedCores))
		}
		if m.SlowStore {
			seconds = max(seconds, max(read, written)/(busyConnections*limits.ConnectionRate), float64(p.Requests)/min(limits.PrefixReads/n, rankReads))
		}
		if m.Directory {
			read, written = 0, 0
		}
		if rate > 0 {
			down, up = down-read-exchanged-frames*frameBytes, up-written-exchanged-frames*frameBytes
			seconds = max(seconds, -min(down, up)/rate)
			down, up = min(down+seconds*rate, burst), min(up+seconds*rate, burst)
		}
		wait := hopSeconds
		if slowRead, slowWrite := m.slowestRequests(); m.ViaStore {
			// The route keeps to S3's limit on reads in any store. Its writes are fewer, and never the limit.
			_, senders, _ := storeroute.Shape(m.Ranks)
			wait += slowWrite + slowRead + n*float64(senders)/limits.PrefixReads
		}
		total += seconds + float64(p.AllToAlls)*m.hops()*wait
	}
	return total
}

// cores returns how many each worker can use.
func (m Model) cores() float64 { return min(cmp.Or(m.BusyCores, busyCores), m.WorkerCores(m.Ranks)) }

// lastStart returns the seconds until the last rank has a worker. The kth greatest
// of n samples is expected to have k/(n+1) of the distribution above it.
func (m Model) lastStart() float64 {
	if !m.Lambda {
		return 0
	}
	n := float64(m.Ranks + m.Spares)
	queued, above := max(n/float64(1+m.MoreFunctions)-limits.StartsAtOnce, 0)/limits.StartsPerSecond, float64(m.Spares+1)/(n+1)
	if above < limits.SlowShare {
		return queued + limits.SlowestStart - (limits.SlowestStart-limits.UsualStart)*above/limits.SlowShare
	}
	return queued + limits.UsualStart - (limits.UsualStart-limits.FastestStart)*(above-limits.SlowShare)/(1-limits.SlowShare)
}

// slowestRequests returns about the longest wait if every rank makes one read, or one write.
func (m Model) slowestRequests() (read, write float64) {
	if !m.SlowStore {
		return 0, 0
	}
	sigmas := math.Sqrt(2 * math.Log(float64(m.Ranks)))
	return limits.ReadWait * math.Exp(limits.ReadSigma*sigmas), limits.WriteWait * math.Exp(limits.WriteSigma*sigmas)
}

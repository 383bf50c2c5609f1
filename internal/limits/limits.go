// Package limits has every figure of the platform that a job runs on, and the division of a
// worker's memory. A job's Limits are resolved once, when it is submitted. The estimate,
// the coordinator, the program's planner and the workers all go by that one value.
package limits

import (
	"math"
	"time"
)

// Limits are what a job's workers have.
type Limits struct {
	// Memory is a worker's limit in bytes, and Lifetime how long it lives.
	Memory   int64         `json:"memory"`
	Lifetime time.Duration `json:"lifetime"`
	// LinkRate is its bytes a second each way, or zero if that is not known.
	// LinkBurst is the bytes that it may move each way before that rate holds.
	// Both are off by default: see lockstep.Job.
	LinkRate  int64 `json:"link_rate"`
	LinkBurst int64 `json:"link_burst,omitempty"`
	// Cores, if not zero, is the CPU that a worker is held to, whatever its memory.
	Cores float64 `json:"cores,omitempty"`
	// BusyCores, if not zero, is how many of its cores the model of time takes it to use. No platform
	// sets it: a planner may, in a copy, to ask what more or fewer would do.
	BusyCores float64 `json:"-"`
	// SharedCores and SharedMemory are those of the one machine that all workers
	// run on. They are zero if there is none, or if they are not known.
	SharedCores  int   `json:"shared_cores,omitempty"`
	SharedMemory int64 `json:"shared_memory,omitempty"`
	// Lambda says that workers start cold, and get cores in proportion to their memory.
	Lambda bool `json:"lambda,omitempty"`
	// MoreFunctions is how many the workers are divided among, beyond the first.
	MoreFunctions int `json:"more_functions,omitempty"`
	// SlowStore says that the store makes requests wait as S3 does, and
	// SharedStore that it is a server which uses the shared cores too.
	SlowStore   bool `json:"slow_store,omitempty"`
	SharedStore bool `json:"shared_store,omitempty"`
	// Directory says that the store is one, whose bytes do not cross a worker's link.
	Directory bool `json:"directory,omitempty"`
	// Off by default: see lockstep.Job.TransferPrice.
	TransferPrice float64 `json:"transfer_price,omitempty"`
}

// WorkerCores returns the CPU that each of so many workers has, which is infinite if nothing is known of it.
func (l Limits) WorkerCores(workers int) float64 {
	cores := math.Inf(1)
	if l.Cores > 0 {
		cores = l.Cores
	} else if l.Lambda {
		cores = float64(l.Memory) / MemoryPerCore
	}
	if l.SharedCores > 0 {
		cores = min(cores, float64(l.SharedCores)/float64(workers))
	}
	return cores
}

// What a worker has unless the job says otherwise.
const (
	DefaultMemory   = 8 << 30
	DefaultLifetime = 15 * time.Minute
)

// LongestLifetime stands in for any that is longer, so that a time.Duration can hold it with something added.
const LongestLifetime = 100 * 365 * 24 * time.Hour

// What others have measured of AWS. docs/lab.md has the sources.
const (
	LambdaLinkRate  = 625e6 / 8
	LambdaLinkBurst = 300 * mib
	MemoryPerCore   = 1769 * mib

	// Cold starts take seconds from FastestStart to UsualStart, but for a SlowShare
	// that take up to SlowestStart.
	FastestStart = 0.2
	UsualStart   = 2.0
	SlowestStart = 4.0
	SlowShare    = 0.02
	// Of each function, Lambda starts StartsAtOnce workers, and then StartsPerSecond.
	StartsAtOnce    = 1000
	StartsPerSecond = 100

	// The waits of S3's reads and writes are lognormal, with these medians in seconds.
	ReadWait   = 0.027
	ReadSigma  = 0.62
	WriteWait  = 0.040
	WriteSigma = 0.49
	// ConnectionRate is the bytes a second of one request.
	ConnectionRate = 80e6
	// PrefixReads and PrefixWrites are how many S3 answers in a second under one prefix.
	PrefixReads  = 5500
	PrefixWrites = 3500
)

// MachineRate is the bytes a second that the machine with the relays is taken to have, in the model of AWS and until a relay is found slow.
const MachineRate = 12_500_000_000 / 8

// WriteInterval is how often each of so many ranks can send a large body. It leaves a little of the prefix's writes for small
// ones, and keeps each of 1,000 ranks to three in any second. Without a known link it is zero, since the store may be a disk.
func (l Limits) WriteInterval(ranks int) time.Duration {
	const forLarge = 0.82
	if l.LinkRate == 0 {
		return 0
	}
	return time.Duration(float64(ranks) / (forLarge * PrefixWrites) * float64(time.Second))
}

// PartInterval is how often a rank sends a part of its output that is not full. A small job
// is paced like one of 1,000, since it may share the prefix with others.
func (l Limits) PartInterval(ranks int) time.Duration {
	const least = 340 * time.Millisecond
	if l.LinkRate == 0 {
		return 0
	}
	return max(least, l.WriteInterval(ranks))
}

const (
	// gridFrom is the number of ranks from which the grid is better, unless links
	// are known to be the limit. journal/topology.md has the measurements.
	gridFrom = 100
	// gridAlwaysFrom is where it is better in any case. A larger full mesh takes
	// longer to punch, while rows compete with its handshakes, than a second hop costs.
	gridAlwaysFrom = 500
	// coreRate is the bytes a second that one core can exchange.
	coreRate = 150e6
)

// PreferGrid reports whether so many ranks should be linked as a grid. Through the
// store their links carry little, so those are then not the limit.
func (l Limits) PreferGrid(ranks int, viaStore bool) bool {
	linkBound := l.LinkRate > 0 && !viaStore && (l.SharedCores == 0 || int64(ranks)*l.LinkRate <= int64(l.SharedCores)*coreRate)
	return ranks >= gridAlwaysFrom || ranks >= gridFrom && !linkBound
}

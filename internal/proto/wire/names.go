// Package wire names the parties of a job and lays out what they send each
// other: frames between ranks, and messages between a worker and a service.
package wire

import (
	"fmt"
	"strconv"
)

// Version is that of all that passes between processes: frames, and messages
// to and from the services. Raise it with any change that an older process would
// misread. Certificates and hellos carry it, and only equal versions work together.
const Version = 12

// Job tells one job from every other. It is drawn at random and never changes,
// not even when the job is resumed.
type Job uint64

func (j Job) String() string { return fmt.Sprintf("%016x", uint64(j)) }

// MarshalText writes the job in hex, which no JSON reader rounds.
func (j Job) MarshalText() ([]byte, error) { return []byte(j.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (j *Job) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*j = Job(n)
	return err
}

// Run tells apart the commands that have begun or resumed a job. A job and a copy of its location have
// the same id, and go on to the same epochs and incarnations, so nothing else tells their workers apart.
type Run uint64

// In returns the id that the job has on the network during a run. Tickets, certificates and frames have this
// one, so to coordinators, workers, the rendezvous and the relays, another run is another job.
func (j Job) In(r Run) Job { return j ^ Job(r) }

// Rank is a place in a job, from 0. Workers come and go; ranks stay.
type Rank int32

// MaxRanks bounds everything that is sized by a rank that came off the wire.
const MaxRanks = 1 << 14

// Epoch is one coordinator's time in charge. It is the number, from 1, of the
// log entry with which that coordinator took over.
type Epoch uint32

// Incarnation is one worker's hold on a rank. A higher one replaces a lower
// one, and zero is nobody.
type Incarnation uint64

// NewIncarnation returns the nth incarnation of an epoch. No two coordinators
// share an epoch, so none is issued twice.
func NewIncarnation(e Epoch, n uint32) Incarnation { return Incarnation(e)<<32 | Incarnation(n) }

// Epoch returns the epoch in which i was issued.
func (i Incarnation) Epoch() Epoch { return Epoch(i >> 32) }

// Peer is one incarnation of one rank.
type Peer struct {
	Rank        Rank        `json:"rank"`
	Incarnation Incarnation `json:"incarnation"`
}

func (p Peer) String() string {
	return fmt.Sprintf("rank %d (incarnation %d.%d)", p.Rank, p.Incarnation.Epoch(), uint32(p.Incarnation))
}

// Round numbers a job's rounds from 1. Zero is the time before the first.
type Round uint32

// AttemptNumber counts how often a job has made every rank start a round again. It
// never falls, so it orders attempts also when the job goes back to an earlier round.
type AttemptNumber uint32

// Attempt is one run of one round by all ranks.
type Attempt struct {
	Round  Round         `json:"round"`
	Number AttemptNumber `json:"attempt"`
}

// Before reports whether a is older than b.
func (a Attempt) Before(b Attempt) bool {
	return a.Number < b.Number || a.Number == b.Number && a.Round < b.Round
}

// Next returns the attempt that follows when a is saved.
func (a Attempt) Next() Attempt { return Attempt{Round: a.Round + 1, Number: a.Number} }

// Few returns how many of a job's ranks are few enough for the others to be waiting for them.
func Few(ranks int) int { return (ranks + 2) / 3 }

package wire

import (
	"encoding/json"
	"slices"
)

// Totals sums up whole streams. Every stream is in its sender's totals and in
// its receiver's, so in a sound round what all ranks sent adds up to what all
// ranks received.
type Totals struct {
	Batches int64  `json:"batches"`
	Bytes   int64  `json:"bytes"`
	Digest  uint64 `json:"digest,string"`
}

// Add counts u into t.
func (t *Totals) Add(u Totals) {
	t.Batches += u.Batches
	t.Bytes += u.Bytes
	t.Digest += u.Digest
}

// Streams sums up one rank's first operations of an attempt.
type Streams struct {
	Ops      uint32 `json:"ops"`
	Sent     Totals `json:"sent"`
	Received Totals `json:"received"`
	// Unread says that Received lacks an all-to-all, for which the rank had no receive function.
	Unread bool   `json:"unread,omitempty"`
	Ledger Ledger `json:"ledger,omitzero"`
}

// A ledger is in every checkpoint that a worker sends, so it must not grow with the ranks or the collectives.
const (
	ledgerStages = 16
	ledgerSums   = 8
	// The sums are modulo a prime, so that no product of differences between ranks is zero.
	ledgerPrime = 1<<31 - 1
)

// A Ledger splits a rank's totals by stage, which is an all-to-all or the collectives between two, so that
// most can still be compared if a rank has abandoned its sends. The stages beyond its size are left out.
//
// A stage has several sums of the digests sent, less those received. In sum i, each digest is multiplied by its
// sender's rank to the power i. That is a Reed-Solomon code: any one sender can be taken out of them, at the cost of one sum.
type Ledger struct {
	// Stage counts the beginnings and ends of all-to-alls.
	Stage int       `json:"stage"`
	Sums  stageSums `json:"sums"`
	// Excused are the senders whose streams need not add up in stage ExcusedIn, which is the
	// first that has any. As many as there are sums stand for all. Copies of a ledger share it.
	Excused   []Rank `json:"excused,omitempty"`
	ExcusedIn int    `json:"excused_in,omitempty"`
}

type stageSums [ledgerStages][ledgerSums]int32

// MarshalJSON leaves out the empty stages at the end, since a milestone's ledger is in every heartbeat.
func (s stageSums) MarshalJSON() ([]byte, error) {
	n := len(s)
	for n > 0 && s[n-1] == [ledgerSums]int32{} {
		n--
	}
	return json.Marshal(s[:n])
}

// Enter counts the digest of a stream at its sender, or its negative at its receiver.
func (l *Ledger) Enter(from Rank, digest uint64) {
	if l.Stage >= ledgerStages {
		return
	}
	term := int64(digest) % ledgerPrime
	for i, sum := range l.Sums[l.Stage] {
		l.Sums[l.Stage][i] = int32((int64(sum) + term) % ledgerPrime)
		term = term * int64(from) % ledgerPrime
	}
}

// Excuse says that a rank's streams in this stage need not add up.
func (l *Ledger) Excuse(from Rank) {
	if len(l.Excused) == 0 {
		l.ExcusedIn = l.Stage
	}
	if l.ExcusedIn == l.Stage && len(l.Excused) < ledgerSums && !slices.Contains(l.Excused, from) {
		l.Excused = append(slices.Clip(l.Excused), from)
	}
}

// ExcuseAll says so of every rank's.
func (l *Ledger) ExcuseAll() {
	for from := range Rank(ledgerSums) {
		l.Excuse(from)
	}
}

// Balanced reports whether all ranks' ledgers add up, as far as the first stage in which anything is excused.
// From there on, two workers of a rank may have had different batches, and so rightly send different ones.
func Balanced(ledgers []Ledger) bool {
	var all Ledger
	for stage := 0; stage < ledgerStages && len(all.Excused) == 0; stage++ {
		sums := make([]int64, ledgerSums)
		for _, l := range ledgers {
			for i, sum := range l.Sums[stage] {
				sums[i] = (sums[i] + int64(sum)) % ledgerPrime
			}
			for _, from := range l.Excused {
				if l.ExcusedIn == stage {
					all.Excuse(from)
				}
			}
		}
		for _, from := range all.Excused {
			sums = withoutSender(sums, from)
		}
		if slices.ContainsFunc(sums, func(sum int64) bool { return sum != 0 }) {
			return false
		}
	}
	return true
}

// withoutSender returns one sum fewer, in which each digest is also multiplied by how far its sender is from this one.
func withoutSender(sums []int64, from Rank) (rest []int64) {
	for i := range len(sums) - 1 {
		rest = append(rest, (sums[i+1]-int64(from)*sums[i])%ledgerPrime)
	}
	return rest
}

package lockstep

import (
	"slices"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/internal/worker"
)

// A Prefix is a file as far as it had been written at some time.
type Prefix struct{ p *worker.Prefix }

// ExpectSeals is for a file that will be sealed again and again. Call it before the first Write.
func (f *File) ExpectSeals() { f.f.ExpectSeals() }

// CanSeal reports whether, after exactly so many more bytes, the file can be cut and go on. In S3 that takes 5 MiB since
// the last part, and so much time that the store's limit on writes is kept. A worker of under 120 MiB has no room for that.
func (f *File) CanSeal(more int) bool { return f.f.CanSeal(more) }

// Cut returns what has been written so far, with some rows in it, for [Round.Seal]. It does not wait for the store.
// The file may take nothing more if CanSeal was false.
func (f *File) Cut(rows int64) Prefix { return Prefix{f.f.Cut(rows, false)} }

// End is Cut for a file that is whole, and may be finished already. Once that is in a seal, the file need not be committed or discarded.
func (f *File) End(rows int64) Prefix { return Prefix{f.f.Cut(rows, true)} }

// Withdraw is [File.Discard] for work that is no longer wanted. It does not wait for the seals that name
// the file: each either arrives or is dropped, and the step does not fail for that.
func (f *File) Withdraw() { f.f.Withdraw() }

// Seal tells the coordinator of work that can count by itself, even if this worker dies: a small note, and the
// files that hold its rows. It does so once those are durable, and the channel gets nil once the coordinator has it.
// The files are published only if the next plan keeps the seal: see [Plan.Keep]. [File.Discard] does not undo that.
//
// Seals of one file arrive in order, and so do seals without files. All arrive before the step's end counts: if one
// cannot be sent, the step fails, unless it has called [File.Withdraw]. So the channel need not be read.
// A seal for which it had nil is lost only if both its worker and the coordinator die, or if the attempt is given up.
func (r *Round) Seal(note []byte, files ...Prefix) <-chan error {
	prefixes := make([]*worker.Prefix, len(files))
	for i, f := range files {
		prefixes[i] = f.p
	}
	return r.r.Seal(note, prefixes)
}

// Orders has the last [Order] for this worker, unless that has been received. An order may come twice.
// It is closed if the program has no Deal.
func (r *Round) Orders() <-chan []byte {
	if r.hasDealer {
		return r.r.Orders()
	}
	none := make(chan []byte)
	close(none)
	return none
}

// A Seal is what a step has given to [Round.Seal].
type Seal struct {
	Rank Rank
	// Worker tells the rank's workers apart. A later one has a higher number.
	Worker uint64
	Note   []byte
	// Files are the names below Out, and Rows the sum of theirs.
	Files []string
	Rows  int64
}

func sealOf(s machine.Seal) Seal {
	seal := Seal{Rank: Rank(s.Rank), Worker: uint64(s.Incarnation), Note: slices.Clone(s.Note), Rows: joblog.RowsOf(s.Files)}
	for _, f := range s.Files {
		seal.Files = append(seal.Files, f.Key)
	}
	return seal
}

// A Dealer directs the workers while a round runs. The coordinator calls it from its one loop, so it must be quick.
// now is the time since this coordinator opened the attempt. An error fails the job.
type Dealer interface {
	// Sealed is given every seal, in the order of [Saved.Seals].
	Sealed(now time.Duration, s Seal) error
	// Deal is called when the attempt opens, soon after a seal, when a worker comes, and several times a second.
	Deal(now time.Duration, ranks []RankState) []Order
}

// RankState is what a [Dealer] is told of a rank.
type RankState struct {
	// Worker is as in a Seal, or zero if the rank has none that can take an order.
	Worker uint64
	// Missing is as [Round.Missing] has it, and Finished says that a step of the rank has returned.
	Missing, Finished bool
	// Left is the rest of the worker's life.
	Left time.Duration
	// Rate is the bytes a second that its link has lately carried while it had something to move to or from S3, or zero if that is not known.
	// Busy says that it has something now.
	Rate int64
	Busy bool
}

// An Order says all that a rank's present worker is to do, since it takes the place of an earlier one that may not have arrived.
type Order struct {
	Rank Rank
	Data []byte
}

// dealer puts a program's Deal in the coordinator's terms.
func (p Program) dealer() func(coordinator.Config, *joblog.Plan, bool) machine.Dealer {
	if p.Deal == nil {
		return nil
	}
	return func(c coordinator.Config, plan *joblog.Plan, again bool) machine.Dealer {
		saved := newSaved(c, plan, nil)
		saved.Disturbed = again
		dealer, err := p.Deal(saved)
		if err == nil && dealer == nil {
			return nil
		}
		states := make([]RankState, c.Ranks)
		return func(now time.Duration, seals []machine.Seal, ranks []machine.RankState) (orders []machine.Order, _ error) {
			for i := 0; i < len(seals) && err == nil; i++ {
				err = dealer.Sealed(now, sealOf(seals[i]))
			}
			if err != nil {
				return nil, err
			}
			for r, s := range ranks {
				states[r] = RankState{Worker: uint64(s.Worker), Missing: s.Missing, Finished: s.Finished, Left: s.Left, Rate: s.Rate, Busy: s.Busy}
			}
			for _, o := range dealer.Deal(now, states) {
				orders = append(orders, machine.Order{Rank: wire.Rank(o.Rank), Data: slices.Clone(o.Data)})
			}
			return orders, nil
		}
	}
}

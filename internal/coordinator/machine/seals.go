package machine

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// Work can count by the piece. A rank's holder tells of each piece that has become durable, in a seal. The
// program's dealer hears of it and gives the workers orders. When the round is saved, the next plan says which seals count,
// and their files go into the save. A seal outlives its worker, but not its attempt or its coordinator: the workers
// that are left tell the next coordinator again. See journal/seals.md.

// A Seal is one that the holder of a rank has sent.
type Seal struct {
	wire.Peer
	control.Seal
}

// RankState is what a Dealer is told of a rank.
type RankState struct {
	// Worker is zero if the rank has none that can take an order.
	Worker            wire.Incarnation
	Missing, Finished bool
	// Left is the rest of the worker's life.
	Left time.Duration
	// Rate and Busy are as in its last store.Contact.
	Rate int64
	Busy bool
}

// An Order is for a rank's present worker.
type Order struct {
	Rank wire.Rank
	Data []byte
}

// A Dealer is the program's part in a running attempt. It is given each seal once, in order, and the time since the attempt was opened.
type Dealer func(now time.Duration, seals []Seal, ranks []RankState) ([]Order, error)

// sealBook has an attempt's seals, as they came.
type sealBook struct {
	seals []Seal
	// files has each file's entries in those.
	files map[string][]*joblog.File
	// counts has how many each worker has sent, and nextFiles the first number that no seal of a rank can name.
	counts    map[wire.Incarnation]int
	nextFiles map[wire.Rank]int

	dealer  Dealer // or nil
	dealt   int    // seals that it has been given
	dealtAt time.Duration
}

func (b *sealBook) add(s Seal) (isNew bool) {
	if s.Number != b.counts[s.Incarnation] { // It is sent again on each connection.
		return false
	}
	if b.counts == nil {
		b.counts, b.nextFiles, b.files = map[wire.Incarnation]int{}, map[wire.Rank]int{}, map[string][]*joblog.File{}
	}
	// A handle names all parts so far. The earlier ones share the last one's memory, or a file would take the square of its seals.
	for i := range s.Files {
		f := &s.Files[i]
		for _, earlier := range b.files[f.Key] {
			if strings.HasPrefix(f.Handle, earlier.Handle) {
				earlier.Handle = f.Handle[:len(earlier.Handle)]
			}
		}
		b.files[f.Key] = append(b.files[f.Key], f)
	}
	b.counts[s.Incarnation]++
	b.seals, b.nextFiles[s.Rank] = append(b.seals, s), max(b.nextFiles[s.Rank], s.NextFile)
	return true
}

func (m *Machine) onSeal(r wire.Rank, attempt wire.Attempt, s *control.Seal) {
	// A survivor may send some before this coordinator opens the round.
	if m.phase != writing && attempt == m.log.Attempt && m.attempt.add(Seal{wire.Peer{Rank: r, Incarnation: m.ranks[r].incarnation}, *s}) {
		m.confirmSeals(r)
		m.dealIfDue()
	}
}

// receiptsPerTick keeps a burst of seals from filling the queue of messages to their worker. One receipt at the next tick covers the rest.
const receiptsPerTick = 64

// confirmSeals tells a rank's worker how many of its seals have come. That waits until the round is open: see dropStaleSeals.
func (m *Machine) confirmSeals(r wire.Rank) {
	s := &m.ranks[r]
	receipt := control.Receipt{Attempt: m.log.Attempt, Seals: m.attempt.counts[s.incarnation]}
	if m.phase == running && receipt.Seals > 0 && receipt != s.receipt && s.receipts < receiptsPerTick {
		s.receipt, s.receipts = receipt, s.receipts+1
		m.send(r, control.Down{Receipt: receipt})
	}
}

// confirmAllSeals is for each tick.
func (m *Machine) confirmAllSeals() {
	for r := range wire.Rank(len(m.ranks)) {
		m.ranks[r].receipts = 0
		m.confirmSeals(r)
	}
}

// dealIfDue is deal, if there are new seals. That goes through all ranks, so among many it takes their seals a few at a time.
func (m *Machine) dealIfDue() {
	const fewRanks, restPerRank = 64, 10 * time.Microsecond
	if book := &m.attempt.sealBook; book.dealt < len(book.seals) && m.now-book.dealtAt >= restPerRank*time.Duration(len(m.ranks)-fewRanks) {
		m.deal()
	}
}

// dropStaleSeals is for a worker that we have adopted, and that an earlier coordinator had replaced. Its successor's
// files may have the same names. A dealer cannot forget a seal, so if it has heard of one the attempt is given up.
func (m *Machine) dropStaleSeals(r wire.Rank, floor wire.Incarnation) {
	isStale := func(s Seal) bool { return s.Rank == r && s.Incarnation < floor }
	switch {
	case m.phase == gathering:
		m.attempt.seals = slices.DeleteFunc(m.attempt.seals, isStale)
	case m.phase == running && slices.ContainsFunc(m.attempt.seals, isStale):
		m.redo(fmt.Sprintf("rank %d has sealed work on a worker that an earlier coordinator had replaced", r), nil)
	}
}

// deal gives the dealer the news, and sends its orders.
func (m *Machine) deal() {
	book := &m.attempt.sealBook
	if m.phase != running || book.dealer == nil {
		return
	}
	ranks := make([]RankState, len(m.ranks))
	for r := range m.ranks {
		s := &m.ranks[r]
		ranks[r] = RankState{Missing: s.isMissing(), Finished: m.attempt.checkpoints[r] != nil}
		if s.active() {
			ranks[r].Worker, ranks[r].Left = s.incarnation, max(s.deadline-m.now, 1)
			ranks[r].Rate, ranks[r].Busy = s.heartbeat.Store.Rate, s.heartbeat.Store.Busy
		}
	}
	orders, err := book.dealer(m.now-m.opened, book.seals[book.dealt:], ranks)
	if book.dealt, book.dealtAt = len(book.seals), m.now; err != nil {
		m.Fail(control.FailureOf(err, control.Fail))
		return
	}
	for _, o := range orders {
		if !m.isRank(o.Rank) {
			m.fail(fmt.Sprintf("the dealer has an order for rank %d of %d", o.Rank, len(m.ranks)))
			return
		}
		if s := &m.ranks[o.Rank]; s.active() {
			s.order = &control.Order{Attempt: m.log.Attempt, Data: o.Data}
			m.repeatOrder(o.Rank)
		}
	}
}

func (m *Machine) repeatOrder(r wire.Rank) {
	if order := m.ranks[r].order; order != nil && order.Attempt == m.log.Attempt {
		m.send(r, control.Down{Order: order})
	}
}

// keep puts some seals into a save, and each of their files in the place of the whole file if that is there.
func (b *sealBook) keep(places []int, save *joblog.Save) error {
	kept, added := map[string]bool{}, map[wire.Rank][]joblog.File{}
	for _, i := range places {
		if i < 0 || i >= len(b.seals) {
			return fmt.Errorf("the plan keeps seal %d, and the round has %d", i, len(b.seals))
		}
		s := &b.seals[i]
		logged := joblog.Seal{Incarnation: s.Incarnation, Note: s.Note}
		for _, f := range s.Files {
			if kept[f.Key] {
				return fmt.Errorf("the plan keeps two seals of %s", f.Key)
			}
			kept[f.Key], logged.Files = true, append(logged.Files, f.Key)
		}
		c := &save.Checkpoints[s.Rank]
		c.Seals, added[s.Rank] = append(c.Seals, logged), append(added[s.Rank], s.Files...)
	}
	for r, files := range added {
		c := &save.Checkpoints[r]
		c.Files = append(slices.DeleteFunc(slices.Clone(c.Files), func(f joblog.File) bool { return kept[f.Key] }), files...)
	}
	return nil
}

// unkept returns the uploads that have a seal and no part in the entry that has ended the attempt. Their writers have not removed them.
func (b *sealBook) unkept(e joblog.Entry) (unkept Discard) {
	settled := map[string]bool{}
	if e.Save != nil {
		for _, c := range e.Save.Checkpoints {
			for _, f := range c.Files {
				settled[f.Key] = true
			}
		}
	}
	for _, s := range b.seals {
		for _, f := range s.Files {
			if !settled[f.Key] {
				settled[f.Key], unkept.Uploads = true, append(unkept.Uploads, f.Staged)
			}
		}
	}
	return unkept
}

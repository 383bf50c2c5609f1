package verify

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/exactjson"
	"lockstep/store"
)

// Program is Check on many workers. Its argument is a Job as JSON, and it
// commits only if the output is right, with a Result's fields as notes.
//
// Each rank reads a share of all three tables, and keeps the index for a share of the keys. If those
// would not fit, each of several rounds reads both inputs for a part of the keys.
// Only fingerprints and sums cross the network,
// and a fault there could make a right output look wrong but not the reverse.
//
// It has no Inputs, so an earlier verdict is never reported again. The command runs it in a new location each time.
var Program = lockstep.Program{Name: "verify", Plan: plan, Step: step}

// A task is what all ranks are told.
type task struct {
	Setup  setup `json:"setup"`
	Rounds int   `json:"rounds"`
}

// indexRoom is the part of a worker's memory that its index is planned to take.
const indexRoom = 4

// A share is what one rank reads.
type share struct {
	Build  []piece      `json:"build"`
	Probe  []piece      `json:"probe"`
	Output []outputFile `json:"output"`
}

func plan(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	if saved.Round > 0 {
		return conclude(saved)
	}
	var job Job
	if err := exactjson.Unmarshal(saved.Args, &job); err != nil {
		return nil, lockstep.Refuse(err)
	}
	c, files, err := begin(ctx, job)
	if errors.Is(err, ErrWrong) {
		return nil, err
	}
	if err != nil {
		return nil, lockstep.Refuse(err)
	}
	// A footer is held as it is read, and decoded it is up to three times as large.
	const footerCopies = 4
	if err := checkRoom(saved.Memory, "an input's footer", footerCopies*max(c.Left.largestFooter, c.Right.largestFooter)); err != nil {
		return nil, lockstep.Refuse(err)
	}
	p := &lockstep.Plan{Label: "verify", Shares: make([][]byte, saved.Ranks)}
	for _, o := range files {
		p.Total += o.Rows
	}
	build, probe, output := c.build.split(saved.Ranks), c.probe.split(saved.Ranks), deal(files, saved.Ranks)
	for rank := range p.Shares {
		p.Shares[rank], err = exactjson.Marshal(share{build[rank], probe[rank], output[rank]})
		if err != nil {
			return nil, err
		}
	}
	rounds := 1 + int(indexBytes(c.build.Rows/int64(saved.Ranks))/(saved.Memory/indexRoom))
	p.State = []byte("{}")
	p.Common, err = exactjson.Marshal(task{c.setup, rounds})
	return p, err
}

// deal gives each file, whole because it has to be hashed, to the rank with the fewest bytes so far.
func deal(files []outputFile, ranks int) [][]outputFile {
	dealt, sizes := make([][]outputFile, ranks), make([]int64, ranks)
	for _, f := range files {
		rank := slices.Index(sizes, slices.Min(sizes))
		dealt[rank] = append(dealt[rank], f)
		sizes[rank] += f.Object.Size
	}
	return dealt
}

// conclude adds up the rounds so far, and plans the next or gives the verdict.
func conclude(saved *lockstep.Saved) (*lockstep.Plan, error) {
	var total totals
	for _, report := range append([][]byte{saved.Plan.State}, saved.Reports...) {
		var f totals
		if err := exactjson.Unmarshal(report, &f); err != nil {
			return nil, err
		}
		total = totals{total.Want.plus(f.Want), total.Got.plus(f.Got), total.Files + f.Files, append(total.Remarks, f.Remarks...)}
	}
	var t task
	if err := exactjson.Unmarshal(saved.Plan.Common, &t); err != nil {
		return nil, err
	}
	if last := saved.Plan; saved.Round < t.Rounds {
		state, err := exactjson.Marshal(total)
		return &lockstep.Plan{Label: last.Label, Common: last.Common, Shares: last.Shares, State: state, Done: total.Got.Rows, Total: last.Total}, err
	}
	return &lockstep.Plan{Commit: true, Notes: map[string]any{"rows": total.Got.Rows, "files": total.Files, "remarks": total.Remarks}}, total.verdict()
}

func step(ctx context.Context, r *lockstep.Round) error {
	var t task
	var mine share
	if err := errors.Join(exactjson.Unmarshal(r.Common(), &t), exactjson.Unmarshal(r.Share(), &mine)); err != nil {
		return lockstep.Fatal(err)
	}
	c, err := t.Setup.open(ctx, new(stores))
	if err != nil {
		return err
	}
	var found totals
	isFirst := r.Number() == 1
	if r.Rank() == 0 && isFirst {
		found.Remarks = t.Setup.remarks()
	}
	keys, byShard := newIndex(c.build.Rows/int64(r.Ranks()*t.Rounds), r.Memory()/indexRoom), new(shardLists)
	keys.memory = r.Memory()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		build, err := shuffle(ctx, r, t.Rounds, c.build, mine.Build, func(entries []entry) error { return final(keys.insert(entries, byShard)) })
		if err != nil {
			return err
		}
		probe, err := shuffle(ctx, r, t.Rounds, c.probe, mine.Probe, func(entries []entry) error {
			found.Want = found.Want.plus(c.match(keys, entries))
			return nil
		})
		if isFirst {
			found.Want = found.Want.plus(c.asUnmatched(c.build, build)).plus(c.asUnmatched(c.probe, probe))
		}
		return err
	})
	group.Go(func() error {
		s := scanner{memory: r.Memory()}
		for i := r.Number() - 1; i < len(mine.Output) && !r.Replaying(); i += t.Rounds {
			got, err := c.scanOutput(ctx, &s, mine.Output[i])
			if err != nil {
				return final(err)
			}
			found.Got, found.Files = found.Got.plus(got), found.Files+1
			r.Advance(got.Rows)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	report, err := exactjson.Marshal(found)
	r.Report(report)
	return err
}

// final marks an error from reading a file, if another worker would meet it too.
func final(err error) error {
	if err == nil || errors.As(err, new(transientError)) && !errors.Is(err, store.ErrChanged) {
		return err
	}
	return lockstep.Fatal(err)
}

// shuffle sends each entry of some pieces to the rank that has its key, if that is for this of so many rounds, and
// passes those that arrive to use. It returns the digest of all rows that it read.
func shuffle(ctx context.Context, r *lockstep.Round, rounds int, in *input, pieces []piece, use func([]entry) error) (read digest, err error) {
	var arrived []entry
	err = r.AllToAll(ctx, func(ctx context.Context, s *lockstep.Sender) error {
		batches := make([][]byte, r.Ranks())
		flush := func(atLeast int) error {
			for i := range batches {
				// Each rank begins with a different receiver, so that they do not all send to the same one.
				to := (int(r.Rank()) + i) % len(batches)
				if len(batches[to]) >= atLeast {
					if err := s.Send(ctx, lockstep.Rank(to), batches[to]); err != nil {
						return transientError{err}
					}
					batches[to] = nil
				}
			}
			return nil
		}
		reader := scanner{memory: r.Memory()}
		for _, p := range pieces {
			all, err := in.scan(ctx, &reader, p, func(entries []entry) error {
				// What has been sent is kept for a replacement, up to a limit.
				err := withRoom(r.Memory(), "what it sends", 0, func() error {
					for _, e := range entries {
						if place := e.key[1] >> countBits % uint64(len(batches)*rounds); int(place)/len(batches) == r.Number()-1 {
							to := int(place) % len(batches)
							batches[to] = e.append(batches[to])
						}
					}
					return nil
				})
				if err != nil {
					return err
				}
				return flush(16 << 10)
			})
			if err != nil {
				return final(err)
			}
			read = read.plus(all)
		}
		return flush(1)
	}, lockstep.EachBatch(func(_ lockstep.Rank, data []byte) error {
		arrived = decode(arrived[:0], data)
		return use(arrived)
	}))
	return read, err
}

var order = binary.LittleEndian

// append writes an entry's key, its Sum, and twice its rows as a varint. If its field alone
// differs from Sum, that varint is odd, and alone follows it.
func (e entry) append(b []byte) []byte {
	b = order.AppendUint64(order.AppendUint64(order.AppendUint64(b, e.key[0]), e.key[1]), e.Sum)
	if e.alone == e.Sum {
		return binary.AppendUvarint(b, uint64(2*e.Rows))
	}
	return order.AppendUint64(binary.AppendUvarint(b, uint64(2*e.Rows+1)), e.alone)
}

func decode(entries []entry, b []byte) []entry {
	for len(b) > 0 {
		rows, n := binary.Uvarint(b[24:])
		sum := order.Uint64(b[16:])
		e := entry{fingerprint{order.Uint64(b), order.Uint64(b[8:])}, digest{int64(rows / 2), sum}, sum}
		b = b[24+n:]
		if rows%2 == 1 {
			e.alone, b = order.Uint64(b), b[8:]
		}
		entries = append(entries, e)
	}
	return entries
}

// Relatives sorts samples into families, which are the connected components of a table of related
// pairs. Its argument is the table: Parquet files with the columns sample_a, sample_b and kinship.
// None may be NULL or a DECIMAL with a fraction.
// It writes each sample that has a relative, with the lowest id in its family.
//
// Each sample tells its relatives the lowest id that it has heard of, until nobody hears a lower one.
// That is many small exchanges, so they all happen in one round, which is saved only once.
//
//	lockstep run ./examples/relatives --args s3://cohort/kinship --out families --workers 32
package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"lockstep"
	"lockstep/store"
)

var relatives = lockstep.Program{Name: "relatives", Inputs: inputs, Plan: plan, Step: step}

func main() { lockstep.Main(relatives) }

// thirdDegree is the least kinship of first cousins, and the usual limit of what counts as related.
const thirdDegree = 0.0442

// pair is a row of the input, and member one of the output.
type (
	pair struct {
		A       int64   `parquet:"sample_a"`
		B       int64   `parquet:"sample_b"`
		Kinship float64 `parquet:"kinship"`
	}
	member struct {
		Sample int64 `parquet:"sample_id"`
		Family int64 `parquet:"family"`
	}
)

// inputs lists the table, so that a job is not resumed on other files.
func inputs(ctx context.Context, args []byte) (named []lockstep.Input, listing any, err error) {
	table, err := store.Open(ctx, string(args))
	if err != nil {
		return nil, nil, err
	}
	files, err := table.List(ctx, "")
	files = slices.DeleteFunc(files, func(f store.Object) bool { return !strings.HasSuffix(table.URL(f.Key), ".parquet") })
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s has no Parquet files", args)
	}
	for _, f := range files {
		named = append(named, lockstep.Input{Name: table.URL(f.Key), Version: f.Version})
	}
	return named, files, err
}

// plan deals the files out, and commits after that one round.
func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	if saved.Round > 0 {
		exchanges, err := lockstep.Decode[int](saved.Reports[0])
		return &lockstep.Plan{Commit: true, Notes: map[string]any{"exchanges": exchanges}}, err
	}
	shares := make([][]store.Object, saved.Ranks)
	for i, file := range saved.Listing.([]store.Object) {
		shares[i%saved.Ranks] = append(shares[i%saved.Ranks], file)
	}
	next := &lockstep.Plan{Label: "families"}
	for _, share := range shares {
		next.Shares = append(next.Shares, lockstep.Encode(share))
	}
	return next, nil
}

// news is for the rank that has the sample To. At first About is a relative, and later a lower family.
type news struct{ To, About int64 }

func tell(r *lockstep.Round, sample, about int64) lockstep.Message[news] {
	return lockstep.Message[news]{To: lockstep.Rank(uint64(sample) % uint64(r.Ranks())), Value: news{sample, about}}
}

func step(ctx context.Context, r *lockstep.Round) error {
	outbox, err := readPairs(ctx, r)
	if err != nil {
		return err
	}
	inbox, err := lockstep.Deliver(ctx, r, outbox)
	if err != nil {
		return err
	}
	kin, family := map[int64][]int64{}, map[int64]int64{}
	for _, m := range inbox {
		kin[m.Value.To], family[m.Value.To] = append(kin[m.Value.To], m.Value.About), m.Value.To
	}
	for exchanges := 1; ; exchanges++ {
		outbox = nil
		for _, sample := range lower(family, inbox) {
			for _, relative := range kin[sample] {
				outbox = append(outbox, tell(r, relative, family[sample]))
			}
		}
		messages, err := lockstep.AllReduce(ctx, r, len(outbox), lockstep.Sum)
		if err != nil {
			return err
		}
		if messages == 0 {
			r.Report(lockstep.Encode(exchanges))
			return write(ctx, r, family)
		}
		if inbox, err = lockstep.Deliver(ctx, r, outbox); err != nil {
			return err
		}
	}
}

// lower takes in the news, and returns the samples whose family has changed. They are
// sorted, because a replacement must send what its predecessor did, in the same order.
func lower(family map[int64]int64, inbox []lockstep.Message[news]) (changed []int64) {
	for _, m := range inbox {
		if m.Value.About < family[m.Value.To] {
			family[m.Value.To], changed = m.Value.About, append(changed, m.Value.To)
		}
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}

// readPairs reads this rank's files, and returns the messages that tell each sample of its relatives.
func readPairs(ctx context.Context, r *lockstep.Round) (outbox []lockstep.Message[news], err error) {
	files, err := lockstep.Decode[[]store.Object](r.Share())
	if err != nil {
		return nil, err
	}
	table, err := store.Open(ctx, string(r.Args()))
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		data := make([]byte, file.Size)
		if err := table.ReadAt(ctx, file, data, 0); err != nil {
			return nil, err
		}
		pairs, err := decode(data)
		if err != nil {
			return nil, lockstep.Fatal(fmt.Errorf("%s: %w", table.URL(file.Key), err))
		}
		for _, p := range pairs {
			if p.Kinship >= thirdDegree {
				outbox = append(outbox, tell(r, p.A, p.B), tell(r, p.B, p.A))
			}
		}
	}
	return outbox, nil
}

func write(ctx context.Context, r *lockstep.Round, family map[int64]int64) error {
	var members []member
	for _, sample := range slices.Sorted(maps.Keys(family)) {
		members = append(members, member{sample, family[sample]})
	}
	file, err := r.Output(ctx, ".parquet")
	if err != nil {
		return err
	}
	defer file.Discard()
	if err := parquet.Write(file, members); err != nil {
		return err
	}
	return file.Commit(int64(len(members)))
}

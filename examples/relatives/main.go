// Relatives sorts samples into families, which are the connected components of a table of related
// pairs. Its argument is the table: Parquet files with the columns sample_a, sample_b and kinship, and no NULLs.
// It writes each sample that has a relative, with the lowest id in its family.
//
// Each sample tells its relatives the lowest id that it has heard of, until nobody hears a lower one.
// That is many small exchanges, so they all happen in one round, which is saved only once.
//
//	lockstep run ./examples/relatives --args s3://cohort/kinship --out families --workers 32
package main

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/parquet-go/parquet-go"

	"lockstep"
	"lockstep/input"
)

var relatives = input.Declare(lockstep.Program{Name: "relatives", Plan: plan, Step: step}, func(args []byte) []string { return []string{string(args)} })

func main() { lockstep.Main(relatives) }

// thirdDegree is the least kinship of first cousins, and the usual limit of what counts as related.
const thirdDegree = 0.0442

// member is a row of the output.
type member struct {
	Sample int64 `parquet:"sample_id"`
	Family int64 `parquet:"family"`
}

// plan has one round, and then puts the number of its exchanges into the job's report.
func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	if saved.Round == 0 {
		return &lockstep.Plan{Label: "families"}, nil
	}
	exchanges, err := lockstep.Decode[int](saved.Reports[0])
	return &lockstep.Plan{Commit: true, Notes: map[string]any{"exchanges": exchanges}}, err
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

// readPairs reads this rank's share of the table, and returns the messages that tell each sample of its relatives.
func readPairs(ctx context.Context, r *lockstep.Round) (outbox []lockstep.Message[news], err error) {
	for batch, err := range input.Read(ctx, r, string(r.Args()), input.Options{Columns: []string{"sample_a", "sample_b", "kinship"}}) {
		if err != nil {
			return nil, err
		}
		a, errA := input.Values[int64](batch, "sample_a")
		b, errB := input.Values[int64](batch, "sample_b")
		kinship, errKinship := input.Values[float64](batch, "kinship")
		if err := cmp.Or(errA, errB, errKinship); err != nil {
			return nil, err
		}
		for i := range kinship {
			if kinship[i] >= thirdDegree {
				outbox = append(outbox, tell(r, a[i], b[i]), tell(r, b[i], a[i]))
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

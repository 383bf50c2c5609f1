package lockstep_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"

	"lockstep"
)

// run runs a program in this process, and throws its output away.
func run(program lockstep.Program, workers int) {
	out, err := os.MkdirTemp("", "lockstep-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(out)
	job := lockstep.Job{Program: program, Out: out, Workers: workers, Platform: new(lockstep.InProcess)}
	if _, err := lockstep.Run(context.Background(), job); err != nil {
		fmt.Println(err)
	}
}

// Every rank gives its number, and all of them learn the sum.
func ExampleAllReduce() {
	run(lockstep.Program{Name: "sum", Step: func(ctx context.Context, r *lockstep.Round) error {
		sum, err := lockstep.AllReduce(ctx, r, r.Rank(), lockstep.Sum)
		if err == nil && r.Rank() == 0 {
			fmt.Println(sum)
		}
		return err
	}}, 5)
	// Output: 10
}

// The root deals out one value to each rank.
func ExampleScatter() {
	run(lockstep.Program{Name: "deal", Step: func(ctx context.Context, r *lockstep.Round) error {
		chromosome, err := lockstep.Scatter(ctx, r, 0, []string{"chr1", "chr2", "chrX"})
		fmt.Println(r.Rank(), chromosome)
		return err
	}}, 3)
	// Unordered output:
	// 0 chr1
	// 1 chr2
	// 2 chrX
}

// Each rank learns which numbers its rows have in the whole table.
func ExampleScan() {
	run(lockstep.Program{Name: "number", Step: func(ctx context.Context, r *lockstep.Round) error {
		rows := []int{5, 20, 10}[r.Rank()]
		end, err := lockstep.Scan(ctx, r, rows, lockstep.Sum)
		fmt.Println("rank", r.Rank(), "has rows", end-rows, "to", end-1)
		return err
	}}, 3)
	// Unordered output:
	// rank 0 has rows 0 to 4
	// rank 1 has rows 5 to 24
	// rank 2 has rows 25 to 34
}

// Each rank has a row of a matrix, and gets a column.
func ExampleAllToAll() {
	run(lockstep.Program{Name: "transpose", Step: func(ctx context.Context, r *lockstep.Round) error {
		column, err := lockstep.AllToAll(ctx, r, [][]string{{"a", "b"}, {"c", "d"}}[r.Rank()])
		fmt.Println(r.Rank(), column)
		return err
	}}, 2)
	// Unordered output:
	// 0 [a c]
	// 1 [b d]
}

// Only the odd ranks have something to say, and rank 0 does not know that.
func ExampleDeliver() {
	run(lockstep.Program{Name: "post", Step: func(ctx context.Context, r *lockstep.Round) error {
		var outbox []lockstep.Message[string]
		if r.Rank()%2 == 1 {
			outbox = append(outbox, lockstep.Message[string]{To: 0, Value: "hello"})
		}
		inbox, err := lockstep.Deliver(ctx, r, outbox)
		for _, m := range inbox {
			fmt.Println(m.Value, "from", m.From, "to", m.To)
		}
		return err
	}}, 5)
	// Output:
	// hello from 1 to 0
	// hello from 3 to 0
}

// The ranks' histograms are added up, bin by bin.
func ExampleAllReduceArray() {
	run(lockstep.Program{Name: "histogram", Step: func(ctx context.Context, r *lockstep.Round) error {
		total, err := lockstep.AllReduceArray(ctx, r, []int{1, 0, int(r.Rank())}, lockstep.Sum)
		if r.Rank() == 0 {
			fmt.Println(total)
		}
		return err
	}}, 4)
	// Output: [4 0 6]
}

// Each rank gets its half of the sums.
func ExampleReduceScatter() {
	run(lockstep.Program{Name: "halves", Step: func(ctx context.Context, r *lockstep.Round) error {
		half, err := lockstep.ReduceScatter(ctx, r, []float64{0.5, 1, 1.5, 2}, lockstep.Sum)
		fmt.Println(r.Rank(), half)
		return err
	}}, 2)
	// Unordered output:
	// 0 [1 2]
	// 1 [3 4]
}

// Words are shuffled by their length, so that equal ones meet at one rank.
func ExampleRound_AllToAll() {
	texts := []string{"to be or", "not to be", "is the question"}
	run(lockstep.Program{Name: "shuffle", Step: func(ctx context.Context, r *lockstep.Round) error {
		send := func(ctx context.Context, out *lockstep.Sender) error {
			for word := range strings.FieldsSeq(texts[r.Rank()]) {
				if err := out.Send(ctx, lockstep.Rank(len(word)%r.Ranks()), []byte(word)); err != nil {
					return err
				}
			}
			return nil
		}
		var mine []string
		err := r.AllToAll(ctx, send, lockstep.EachBatch(func(_ lockstep.Rank, word []byte) error {
			mine = append(mine, string(word))
			return nil
		}))
		slices.Sort(mine) // batches come in any order
		fmt.Println(r.Rank(), mine)
		return err
	}}, len(texts))
	// Unordered output:
	// 0 [not the]
	// 1 []
	// 2 [be be is or question to to]
}

// Each rank's state grows from round to round, and the plan decides from their
// reports when it is enough.
func ExampleProgram_plan() {
	run(lockstep.Program{
		Name: "grow",
		Step: func(ctx context.Context, r *lockstep.Round) error {
			state, err := r.Load(ctx, "word")
			if err != nil {
				return err
			}
			state = append(state, 'a'+byte(r.Rank()))
			r.Save("word", state)
			r.Report(state)
			return nil
		},
		Plan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			if saved.Round > 0 && len(saved.Reports[0]) == 3 {
				fmt.Printf("%s\n", saved.Reports)
				return &lockstep.Plan{Commit: true}, nil
			}
			return &lockstep.Plan{Label: "grow"}, nil
		},
	}, 2)
	// Output: [aaa bbb]
}

// Package verify checks a join's output against its inputs. It shares no code
// with the join, not even the Parquet reader, and it never forms a joined row.
//
// Give each left row a hash L and each right row a hash R, modulo a prime. The digest of an
// output is the sum of L x R over its rows. Multiplication distributes over addition, so a
// correct output's digest is also
//
//	the sum, over the keys, of (the sum of L under that key) x (the sum of R under it)
//
// which takes one pass over each input, however many rows a key fans out to.
// A row without a partner is paired with the hash of a row that is all NULL, so
// the other kinds of join also need the sum of the rows under keys that matched.
// A row that is dropped, doubled, altered or paired with the wrong partner
// changes the digest. The hashes are salted anew for each check, so an error
// slips through with a chance of about one in 2^60.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep/store"
)

// ErrWrong is wrapped by every error that finds fault with the output. Any
// other error means that the check could not be made.
var ErrWrong = errors.New("the output is wrong")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrong, fmt.Sprintf(format, args...))
}

// Job names a join that claims to be finished.
type Job struct {
	Left  string   `json:"left"`
	Right string   `json:"right"`
	On    []string `json:"on"`
	Out   string   `json:"out"`
	How   Kind     `json:"how,omitempty"`
	// LeftColumns and RightColumns, unless nil, are the only ones that a table gives.
	LeftColumns  []string `json:"left_columns,omitzero"`
	RightColumns []string `json:"right_columns,omitzero"`
	// LeftWhere and RightWhere are the tables' filters, in SQL.
	LeftWhere  string `json:"left_where,omitempty"`
	RightWhere string `json:"right_where,omitempty"`
	// PartitionBy names the output's columns that are in its paths.
	PartitionBy []string `json:"partition_by,omitempty"`
	// LeftList and RightList hold the lines of an @FILE, in place of Left and Right.
	LeftList  []string `json:"left_list,omitempty"`
	RightList []string `json:"right_list,omitempty"`
	// RowsOnly ignores _SUCCESS and the statistics, for an output that another engine wrote.
	// It is off because it checks less; no gain in time was measured. Turn it on only for such an output, as
	// journal/distributed-rivals.md does.
	RowsOnly bool `json:"rows_only,omitempty"`
}

// Result describes an output that was found correct.
type Result struct {
	Rows  int64 `json:"rows"`
	Files int   `json:"files"`
	// Remarks are sentences about the inputs that their owner may want to read.
	Remarks []string `json:"remarks,omitempty"`
}

// A setup is what every process that takes part in a check must agree on.
type setup struct {
	On          []string    `json:"on"`
	How         Kind        `json:"how"`
	Chosen      [2][]string `json:"chosen"`
	Where       [2]string   `json:"where"`
	PartitionBy []string    `json:"partition_by"`
	Out         string      `json:"out"`
	RowsOnly    bool        `json:"rows_only"`
	Left        *table      `json:"left"`
	Right       *table      `json:"right"`
	BuildLeft   bool        `json:"build_left"`
	Salts       [3]uint64   `json:"salts"` // for the left's rows, the right's and the keys
}

// A check holds the open stores and the schemas.
type check struct {
	setup
	left, right  *input
	build, probe *input         // the same two, the one with fewer rows first
	columns      []outputColumn // those in the files
	inPath       []outputColumn
	out          store.Store
}

// begin finds the files of both inputs and of the output.
func begin(ctx context.Context, job Job) (*check, []outputFile, error) {
	var from stores
	left, err := from.inspectTable(ctx, "left", job.Left, job.LeftList)
	if err != nil {
		return nil, nil, err
	}
	right, err := from.inspectTable(ctx, "right", job.Right, job.RightList)
	if err != nil {
		return nil, nil, err
	}
	adoptKeyTypes(job.On, left, right)
	s := setup{
		On: job.On, How: cmp.Or(job.How, inner), Chosen: [2][]string{job.LeftColumns, job.RightColumns}, Out: job.Out, RowsOnly: job.RowsOnly,
		Where: [2]string{job.LeftWhere, job.RightWhere}, PartitionBy: job.PartitionBy,
		Left: left, Right: right, BuildLeft: left.Rows < right.Rows, Salts: [3]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64()},
	}
	c, err := s.open(ctx, &from)
	if err != nil {
		return nil, nil, err
	}
	output, err := listOutput(ctx, job)
	return c, output, err
}

func (s setup) open(ctx context.Context, from *stores) (*check, error) {
	keys, err := matchKeys(s.On, s.Left, s.Right, s.Salts[2])
	if err != nil {
		return nil, err
	}
	left := &input{table: s.Left, stores: from, keys: keys[0], salt: s.Salts[0]}
	right := &input{table: s.Right, stores: from, keys: keys[1], salt: s.Salts[1]}
	for side, in := range []*input{left, right} {
		if in.filter, err = parseFilter(s.Where[side], in.table); err != nil {
			return nil, err
		}
	}
	c := &check{setup: s, left: left, right: right, build: right, probe: left}
	if s.BuildLeft {
		c.build, c.probe = left, right
	}
	c.build.isBuild = true
	if err := c.layOut(); err != nil {
		return nil, err
	}
	c.out, err = from.open(ctx, s.Out)
	return c, err
}

func (s setup) remarks() []string { return slices.Concat(s.Left.Remarks, s.Right.Remarks) }

// totals are what the inputs call for and what the output holds, in all or
// in one rank's share.
type totals struct {
	Want    digest   `json:"want"`
	Got     digest   `json:"got"`
	Files   int      `json:"files"`
	Remarks []string `json:"remarks,omitempty"`
}

func (f totals) verdict() error {
	if f.Got.Rows != f.Want.Rows {
		return wrong("it has %d rows, but the inputs join to %d", f.Got.Rows, f.Want.Rows)
	}
	if f.Got.Sum != f.Want.Sum {
		return wrong("its %d rows are as many as the inputs join to, but not the same ones", f.Got.Rows)
	}
	return nil
}

// firstIndexBytes is the most that Check takes for its index before the keys show that they need it.
const firstIndexBytes = 2 << 30

// Check verifies a job in this process, on all of its cores. It needs about
// 50 bytes of memory for each row of the smaller input, or for a huge one
// about 70 for each distinct key.
func Check(ctx context.Context, job Job) (Result, error) {
	c, output, err := begin(ctx, job)
	if err != nil {
		return Result{}, err
	}
	var (
		keys  = newIndex(c.build.Rows, firstIndexBytes)
		lock  sync.Mutex
		found totals
	)
	count := func(total *digest, t digest) {
		lock.Lock()
		defer lock.Unlock()
		*total = total.plus(t)
	}
	cores := runtime.GOMAXPROCS(0)
	build, probe := slices.Concat(c.build.split(4*cores)...), slices.Concat(c.probe.split(4*cores)...)
	err = each(ctx, len(build), cores, func(ctx context.Context, s *scanner, i int) error {
		all, err := c.build.scan(ctx, s, build[i], func(entries []entry) error {
			return keys.insert(entries, &s.byShard)
		})
		count(&found.Want, c.asUnmatched(c.build, all))
		return err
	})
	if err != nil {
		return Result{}, err
	}
	// The output's files cannot be cut, so they go first and the pieces fill the gaps.
	err = each(ctx, len(output)+len(probe), cores, func(ctx context.Context, s *scanner, i int) error {
		if i < len(output) {
			t, err := c.scanOutput(ctx, s, output[i])
			count(&found.Got, t)
			return err
		}
		all, err := c.probe.scan(ctx, s, probe[i-len(output)], func(entries []entry) error {
			count(&found.Want, c.match(keys, entries))
			return nil
		})
		count(&found.Want, c.asUnmatched(c.probe, all))
		return err
	})
	if err != nil {
		return Result{}, err
	}
	return Result{found.Got.Rows, len(output), c.remarks()}, found.verdict()
}

// each calls do with the numbers up to n, until a call fails. It does so on some
// goroutines, each with a scanner of its own.
func each(ctx context.Context, n, goroutines int, do func(context.Context, *scanner, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(n, goroutines) {
		group.Go(func() error {
			var s scanner
			for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
				if err := cmp.Or(ctx.Err(), do(ctx, &s, i-1)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

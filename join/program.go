package join

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/gob"
	"errors"
	"fmt"

	"lockstep"
	"lockstep/internal/columnar"
	"lockstep/internal/parquet"
	"lockstep/join/internal/key"
	"lockstep/join/internal/route"
	"lockstep/join/internal/split"
	"lockstep/join/internal/table"
	"lockstep/store"
)

// Program is the join. Its argument is an Args as JSON.
var Program = lockstep.Program{
	Name: "join",
	// Any build may resume or report a join. Raise this when one would misread another's plans or checkpoints.
	Version: "1",

	Inputs: inputs,
	Plan:   plan,
	Replan: replan,
	Step:   func(ctx context.Context, r *lockstep.Round) error { return lockstep.Cached[worker](r).step(ctx, r) },

	Forecast:          forecast,
	OnlyPlanReadsArgs: true,
}

// A phase is what a round does. They come in this order, but a job has either
// one joining round, or building and probing rounds.
type phase int

const (
	sampling  phase = iota // sample both tables' keys and give the heavy ones grids
	joining                // build and probe, and so save no partition
	building               // shuffle the build table; each rank saves its partition
	probing                // write the matches of a slice of the probe table
	finishing              // only if nothing matched: write one file with no rows
)

func (p phase) String() string { return [...]string{"sample", "join", "build", "probe", "finish"}[p] }

// reads reports whether a phase consumes a table's rows, which sampling does not.
func (p phase) reads(side route.Side) bool {
	return p == joining || p == building && side == route.Build || p == probing && side == route.Probe
}

// orders are the part of a round's plan that all ranks get.
type orders struct {
	Job   job
	Phase phase
	Plan  PlanKind // never PlanAuto
	// SmallSample is set if the full sample took longer than a worker's life.
	SmallSample bool `json:",omitempty"`
	// Partitions counts the rounds so far that build, this one included.
	Partitions int
	// Grids come with the first of those only, and ranks save them.
	Grids []byte
	// Distinct is about how many keys a rank will look up in this round.
	Distinct int
	// Probed counts the saved rounds that have probed, and Last says that this one reads the last probe rows.
	Probed int
	Last   bool
}

// job is what the planner decides once, from the arguments and the footers. Arrays are by route.Side.
type job struct {
	Args
	Seed        uint64
	BuildIsLeft bool
	Layout      layout
	Rows        [2]int64
	RowBytes    [2]float64 // in memory: an estimate
	Sizes       bufferSizes
	// SortedBy names a column by which the probe table is sorted, if any.
	SortedBy string
}

// leftRight turns a pair by route.Side into left and right, and back.
func leftRight[T any](j *job, pair [2]T) [2]T {
	if j.BuildIsLeft {
		return pair
	}
	return [2]T{pair[1], pair[0]}
}

// which returns left or right for a side.
func (j *job) which(side route.Side) int { return leftRight(j, [2]int{left, right})[side] }

// singles returns the rows of a side that go to the output by themselves.
func (j *job) singles(side route.Side) singles { return j.How.singles()[j.which(side)] }

// writes reports whether any of a side's rows can be in the output.
func (j *job) writes(side route.Side) bool { return j.How.pairs() || j.singles(side).any() }

// keepsOrder reports whether the order of the probe table's rows is worth keeping.
func (j *job) keepsOrder() bool { return j.SortedBy != "" }

// url names a side's table for people.
func (j *job) url(side route.Side) string { return leftRight(j, [2]string{j.Left, j.Right})[side] }

// open returns both sides' tables, ready to be read.
func (j *job) open() (sources [2]*tableReader, err error) {
	var openers [2]*table.Opener
	for i, data := range j.Layout.Tables {
		whole, err := columnar.ParseSchema(data)
		if err != nil {
			return sources, err
		}
		openers[i] = table.NewOpener(whole, j.Layout.Read[i])
	}
	formats, err := key.Pair(openers[left].Schema, openers[right].Schema, j.On, j.Seed)
	for i, format := range formats {
		sources[i] = &tableReader{Opener: openers[i], format: format}
	}
	return leftRight(j, sources), err
}

// A share is what one rank reads in a round, by route.Side.
type share [2][]piece

// A piece is rows of one file.
type piece struct {
	table.File
	split.Span       // of the table
	Base       int64 // the number in the table of the file's first row
}

// pack compresses the planner's state, which lists every input file and row group
// and goes into the log with each round.
func pack(v any) ([]byte, error) {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed) // the level is valid
	err := errors.Join(gob.NewEncoder(w).Encode(v), w.Close())
	return packed.Bytes(), err
}

func unpack(data []byte, v any) error {
	return gob.NewDecoder(flate.NewReader(bytes.NewReader(data))).Decode(v)
}

// markFatal makes an error in reading input end the job, if another worker would meet it too.
func markFatal(ctx context.Context, err error, url string) error {
	var corrupt *parquet.CorruptError
	switch {
	case ctx.Err() != nil:
	case errors.As(err, &corrupt):
		return lockstep.Fatal(corrupt)
	case errors.Is(err, parquet.ErrLargePages):
		return lockstep.Fatal(fmt.Errorf("%w: give the workers more memory, or write the file with smaller row groups", err))
	case errors.Is(err, parquet.ErrLargeRow):
		return lockstep.Fatal(fmt.Errorf("%w: give the workers more memory", err))
	case errors.Is(err, store.ErrChanged), errors.Is(err, store.ErrNotFound):
		return lockstep.Fatal(fmt.Errorf("%s was changed or removed after the job began: join into a new output location", url))
	}
	return err
}

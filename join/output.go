package join

import (
	"context"
	"slices"
	"sync"

	"lockstep"
	"lockstep/internal/columnar"
	"lockstep/internal/parquet"
	"lockstep/join/internal/route"
)

// A wiring is the layout in terms of leaf columns, as a worker needs it.
type wiring struct {
	schema *columnar.Schema // the output's
	// held is the build columns that the output has, which are all that a partition
	// stores, and heldColumns are their places among those read.
	held        *columnar.Schema
	heldColumns []int
	// from has, for each output column and by route.Side, its place among the
	// held columns and among the probe table's, or noField.
	from [][2]int
}

func newWiring(j *job, sources [2]*tableReader) (*wiring, error) {
	schema, err := columnar.ParseSchema(j.Layout.Output)
	if err != nil {
		return nil, err
	}
	build, heldFields := sources[route.Build].Schema, j.Layout.given(j.which(route.Build))
	w := &wiring{schema: schema, held: build.Select(heldFields...)}
	for _, field := range heldFields {
		for column := build.Fields[field].First; column < build.Fields[field].End; column++ {
			w.heldColumns = append(w.heldColumns, column)
		}
	}
	for i, field := range schema.Fields {
		origins := leftRight(j, j.Layout.Origins[i])
		for leaf := range field.End - field.First {
			from := [2]int{noField, noField}
			if origins[route.Build] != noField {
				from[route.Build] = w.held.Fields[slices.Index(heldFields, origins[route.Build])].First + leaf
			}
			if origins[route.Probe] != noField {
				from[route.Probe] = sources[route.Probe].Schema.Fields[origins[route.Probe]].First + leaf
			}
			w.from = append(w.from, from)
		}
	}
	return w, nil
}

// An output is a file that a rank writes. It is begun only when there is a row for it.
type output struct {
	open   func() (*parquet.Writer, error)
	file   *lockstep.File
	writer *parquet.Writer
}

func (w *worker) newOutput(ctx context.Context, r *lockstep.Round) *output {
	o := new(output)
	o.open = sync.OnceValues(func() (_ *parquet.Writer, err error) {
		o.file, err = r.Output(ctx, ".parquet")
		if err != nil {
			return nil, err
		}
		o.writer, err = parquet.NewWriter(o.file, w.wiring.schema, parquet.WriteOptions{
			Codec: parquet.Codec(w.Job.Codec), Plain: w.Job.PlainEncoding, GroupBytes: w.Job.Sizes.GroupBytes, Metadata: w.Job.Layout.Metadata,
		})
		return o.writer, err
	})
	return o
}

// close finishes the file, if it was begun, and counts its rows.
func (o *output) close(done *receipt) error {
	done.mark(matched)
	defer done.mark(written)
	if o.writer == nil {
		return nil
	}
	if err := o.writer.Close(); err != nil {
		return err
	}
	rows, _ := o.writer.Written()
	done.Written += rows
	return o.file.Commit(rows)
}

// discard gives up the file, if it was begun.
func (o *output) discard() {
	if o.file != nil {
		o.file.Discard()
	}
}

// writeEmpty writes the file that gives an empty result its schema.
func (w *worker) writeEmpty(ctx context.Context, r *lockstep.Round, done *receipt) error {
	o := w.newOutput(ctx, r)
	if _, err := o.open(); err != nil {
		return err
	}
	return o.close(done)
}

package write

import (
	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/fit"
)

// A target is the form in which rows are written: a table's, or their own if fit is nil.
type target struct {
	schema *columnar.Schema
	fit    *fit.Fit
}

func newTarget(schema *columnar.Schema, into string) (target, error) {
	if into == "" {
		return target{schema: schema}, nil
	}
	f, err := fit.New(schema, into)
	if err != nil {
		return target{}, err
	}
	return target{f.Schema, f}, nil
}

// name returns what the files call a field of the rows.
func (t target) name(field int) string {
	if t.fit == nil {
		return t.schema.Fields[field].Name
	}
	return t.fit.Names[field]
}

// fitting returns a write for one goroutine that takes the rows in their own form.
func (t target) fitting(write func(*columnar.Batch) error) func(*columnar.Batch) error {
	if t.fit == nil {
		return write
	}
	fitter := t.fit.NewFitter()
	return func(b *columnar.Batch) error {
		b, err := fitter.Rows(b)
		if err != nil {
			return lockstep.Fatal(err)
		}
		return write(b)
	}
}

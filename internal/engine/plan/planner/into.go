package planner

import (
	"fmt"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/fit"
	"lockstep/internal/data/hive"
)

// checkFit refuses a result that cannot be written Into its table. The files get no metadata: the table's schema says what they mean.
func checkFit(schema *columnar.Schema, q *Query) error {
	for field, c := range q.Columns {
		if c != nil && c.HasLegacyCalendar() {
			return fmt.Errorf("column %q is in Spark's LEGACY calendar, which a table's readers do not know: have Spark write it as CORRECTED", schema.Fields[field].Name)
		}
	}
	f, err := fit.New(schema, q.Into)
	if err == nil {
		_, err = hive.NewLayout(f.Schema, q.PartitionBy)
	}
	return err
}

// dividingFields returns those of the output that decide a row's directory.
func (o *Options) dividingFields(schema *columnar.Schema) ([]int, error) {
	if o.Into != "" {
		f, err := fit.New(schema, o.Into)
		if err != nil {
			return nil, err
		}
		return f.Dividing, nil
	}
	files, err := hive.NewLayout(schema, o.PartitionBy)
	if err != nil {
		return nil, err
	}
	return files.InPath, nil
}

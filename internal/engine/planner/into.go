package planner

import (
	"cmp"
	"fmt"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/fit"
	"lockstep/internal/data/hive"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

// checkFit refuses a result that cannot be written Into its table. The files get no metadata: the table's schema says what they mean.
func checkFit(schema *columnar.Schema, q *Query) error {
	for field, c := range q.Columns {
		if c != nil && c.HasLegacyCalendar() {
			return fmt.Errorf("column %q is in Spark's LEGACY calendar, which a table's readers do not know: have Spark write it as CORRECTED", schema.Fields[field].Name)
		}
		if err := cmp.Or(c, annotation.Plain).CheckUnitless(); err != nil {
			return err
		}
	}
	f, err := fit.New(schema, q.Into)
	if err == nil {
		_, err = hive.NewLayout(f.Schema, q.PartitionBy)
	}
	return err
}

// partitionKeys returns those by which a sort brings the rows of each of the output's directories together.
func (o *Options) partitionKeys(schema *columnar.Schema) (keys []plan.SortKey, _ error) {
	types := expr.TypesOf(schema)
	if o.Into != "" {
		f, err := fit.New(schema, o.Into)
		if err != nil {
			return nil, err
		}
		for _, d := range f.Dividing {
			keys = append(keys, plan.SortKey{Value: expr.Partition(d, types)})
		}
		return keys, nil
	}
	files, err := hive.NewLayout(schema, o.PartitionBy)
	if err != nil {
		return nil, err
	}
	for _, field := range files.InPath {
		keys = append(keys, plan.SortKey{Value: expr.Column(field, types[field])})
	}
	return keys, nil
}

package join

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/meaning"
	"lockstep/internal/engine/sql"
)

// A joinKey is one of Args.On.
type joinKey struct {
	text string
	// parsed is nil if the text names columns, which then are these fields. using says that it names them once for both tables.
	parsed *sql.Key
	fields [2]int
	using  bool
	// values are what package key compares. Their columns are fields of the whole tables.
	values [2]*expr.Expr
}

// parseKeys takes for an expression only what names no columns, since any text may be a column's name.
// For the same reason, the command cuts an expression at its commas. So that is put together again here.
func parseKeys(on []string, leftSchema, rightSchema *columnar.Schema) (keys []joinKey, _ error) {
	named := func(text string) (joinKey, bool) {
		fields, using := key.Fields(text, leftSchema, rightSchema)
		return joinKey{text: text, fields: fields, using: using}, min(fields[left], fields[right]) >= 0
	}
	for len(on) > 0 {
		if k, ok := named(on[0]); ok {
			keys, on = append(keys, k), on[1:]
			continue
		}
		parsed, pieces, err := parseExpression(on)
		if err != nil {
			return nil, notAKey(on[0], leftSchema, rightSchema, err)
		}
		k := joinKey{text: parsed.Text, parsed: parsed}
		if name, ok := parsed.Column(); ok {
			if column, ok := named(name); ok && column.using {
				k = column
			}
		}
		keys, on = append(keys, k), on[pieces:]
	}
	return keys, nil
}

// parseExpression returns the key that the first so many pieces are, with commas between them.
func parseExpression(on []string) (_ *sql.Key, pieces int, _ error) {
	k, err := sql.ParseKey(on[0]) // A comment in it must not hide the next.
	if err != nil {
		k, err = sql.ParseKey(strings.Join(on, ","))
	}
	if err != nil {
		return nil, 0, err
	}
	length := -1
	for ; length < len(k.Text); pieces++ {
		length += 1 + len(on[pieces])
	}
	if length > len(k.Text) {
		return nil, 0, errors.New("it is several keys, which must be given one by one")
	}
	return k, pieces, nil
}

// notAKey says why a text names no columns, or why it is no expression. If it could be meant for either, it says both.
func notAKey(text string, leftSchema, rightSchema *columnar.Schema, asExpression error) error {
	switch _, asColumns := key.Pair(leftSchema, rightSchema, []string{text}, 0); {
	case asColumns == nil || strings.ContainsAny(text, "(["):
		return fmt.Errorf("a key names no columns, and as an expression it is refused: %w", asExpression)
	case strings.ContainsAny(text, `'".:+-*/%|<>!`) || strings.Count(text, "=") > 1:
		return fmt.Errorf("%w. As an expression: %w", asColumns, asExpression)
	default:
		return asColumns
	}
}

// bindKeys returns the keys of two tables. It may change the type of a partition column that is one.
func bindKeys(ctx context.Context, on []string, tables [2]*table.Table) ([]joinKey, error) {
	keys, err := parseKeys(on, tables[left].Schema, tables[right].Schema)
	if err != nil {
		return nil, err
	}
	for _, k := range keys {
		if k.parsed == nil {
			table.MatchTypes(tables, k.fields)
		}
	}
	schemas := [2]*columnar.Schema{tables[left].Schema, tables[right].Schema}
	var flat []string
	for i := range keys {
		k := &keys[i]
		if k.isFlat(schemas) {
			flat, k.values = append(flat, k.text), k.columns(schemas)
		} else if err := k.bind(ctx, tables); err != nil {
			return nil, err
		}
	}
	if flat != nil || keys == nil {
		_, err = key.Pair(schemas[left], schemas[right], flat, 0)
	}
	for _, k := range keys {
		if k.parsed == nil && err == nil {
			err = annotation.Comparable(tables[left].Columns[k.fields[left]], tables[right].Columns[k.fields[right]])
		}
	}
	return keys, err
}

// isFlat reports whether it is two columns that package key compares by its own rules. Any other key goes by those of SQL.
func (k *joinKey) isFlat(schemas [2]*columnar.Schema) bool {
	if k.parsed != nil {
		return false
	}
	a, b := schemas[left].Fields[k.fields[left]], schemas[right].Fields[k.fields[right]]
	return !a.Nested && !b.Nested && !spellsUUIDs(a, b) && !spellsUUIDs(b, a)
}

// spellsUUIDs reports whether a key is text, and is cast because the other table's has UUIDs.
func spellsUUIDs(own, other columnar.Field) bool {
	is := func(f columnar.Field, k columnar.Kind) bool {
		return !f.Nested && columnar.SchemaOf(f).Leaves[0].Kind == k
	}
	return is(own, columnar.String) && is(other, columnar.UUID)
}

func (k *joinKey) columns(schemas [2]*columnar.Schema) (columns [2]*expr.Expr) {
	for i, field := range k.fields {
		columns[i] = expr.Column(field, expr.TypesOf(schemas[i].Select(field))[0])
	}
	return columns
}

// operands returns those of the key's equality in SQL.
func (k *joinKey) operands(ctx context.Context, tables [2]*table.Table) ([2]*expr.Expr, error) {
	schemas := [2]*columnar.Schema{tables[left].Schema, tables[right].Schema}
	if k.parsed != nil {
		var described [2]sql.Table
		for i, t := range tables {
			described[i] = sql.Table{Schema: t.Schema, Types: meaning.TypesOf(ctx, t)}
		}
		operands, err := k.parsed.Bind(described)
		if err != nil {
			err = notAKey(k.text, schemas[left], schemas[right], err)
		}
		return operands, err
	}
	columns := k.columns(schemas)
	equal, err := expr.Call(expr.OpEqual, columns[:]...)
	if err != nil {
		return columns, fmt.Errorf("the keys in column %q cannot be compared: %w", k.text, err)
	}
	return [2]*expr.Expr(equal.Args), nil
}

func (k *joinKey) bind(ctx context.Context, tables [2]*table.Table) error {
	operands, err := k.operands(ctx, tables)
	if err != nil {
		return err
	}
	k.values, err = expr.JoinKeys(operands, func(which, field int) *columnar.Leaf {
		schema := tables[which].Schema
		return &schema.Leaves[schema.Fields[field].First]
	})
	if err != nil {
		return fmt.Errorf("in the key %q, %w", k.text, err)
	}
	return nil
}

// keyFields returns those that some keys read of the left or the right table.
func keyFields(keys []joinKey, which int) (fields []int) {
	for _, k := range keys {
		fields = append(fields, k.values[which].Columns()...)
	}
	return fields
}

// scanned returns the schema of its rows as they are read.
func (o *operand) scanned() *columnar.Schema {
	return o.schema.Select(upTo(len(o.schema.Fields) - len(o.added))...)
}

// add has one more value computed of its rows, and returns the field for that.
func (o *operand) add(value *expr.Expr) int {
	field := value.Type.Field("key")
	if value.Op == expr.OpColumn {
		field = o.schema.Fields[value.Index]
	}
	o.schema, o.added = o.schema.Concat(columnar.SchemaOf(field)), append(o.added, value)
	o.Computes = true
	return len(o.schema.Fields) - 1
}

// values returns one for each field of its schema.
func (o *operand) values() (values []*expr.Expr) {
	for field, t := range expr.TypesOf(o.scanned()) {
		values = append(values, expr.Column(field, t))
	}
	return slices.Concat(values, o.added)
}

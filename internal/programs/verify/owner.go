package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/lazy"
)

// An ownersField is a column, or a part of one, in the schema that a list's #schema line gives its table.
type ownersField struct {
	Name, Type string
	ID         *int32
	Stored     []string
	Default    *string
	Fields     []ownersField
}

// cutSchema separates a list's schema, if it has one, from the lines that name files.
func cutSchema(list []string) (schema []ownersField, files []string, err error) {
	if len(list) == 0 || !strings.HasPrefix(list[0], "#schema\t") {
		return nil, list, nil
	}
	if err = json.Unmarshal([]byte(list[0][len("#schema\t"):]), &schema); err == nil && len(schema) == 0 {
		err = errors.New("it has no columns")
	}
	return schema, list[1:], err
}

var typeWithNumbers = lazy.Compile(`^(?:fixed\((\d+)\)|decimal\((\d+),(\d+)\))$`)

func ownersType(name string) (valueType, bool) {
	if m := typeWithNumbers().FindStringSubmatch(name); m != nil {
		size, _ := strconv.Atoi(m[1] + m[2])
		if scale, err := strconv.Atoi(m[3]); err == nil {
			return decimalType(size, scale)
		}
		return bareType(format.FixedLenByteArray, size), true
	}
	e, unit := format.SchemaElement{Type: thrift.New(format.Int64)}, format.TimeUnit{Value: &format.MicroSeconds{}}
	if strings.HasSuffix(name, "_ns") {
		unit.Value = &format.NanoSeconds{}
	}
	switch name {
	case "":
		return valueType{Family: familyNull}, true
	case "uuid":
		e.Type.V, e.TypeLength.V, e.LogicalType.Value = format.FixedLenByteArray, 16, &format.UUIDType{}
	case "time":
		e.LogicalType.Value = &format.TimeType{Unit: unit}
	case "timestamp_ns", "timestamp_ntz", "timestamp_ntz_ns":
		e.LogicalType.Value = &format.TimestampType{Unit: unit, IsAdjustedToUTC: name == "timestamp_ns"}
	default:
		return declaredType(name)
	}
	return typeOf(&e), true
}

func (f ownersField) node() (node, error) {
	n := node{Name: f.Name}
	for _, field := range f.Fields {
		child, err := field.node()
		if err != nil {
			return n, err
		}
		if f.Type != "struct" {
			child.Name = ""
		}
		n.Children = append(n.Children, child)
	}
	known := f.Type == "struct" && len(f.Fields) > 0
	if f.Type == "list" && len(f.Fields) == 1 || f.Type == "map" && len(f.Fields) == 2 {
		n.Logical, n.Children, known = strings.ToUpper(f.Type), []node{{Repeated: true, Children: n.Children}}, true
	} else if len(f.Fields) == 0 {
		n.valueType, known = ownersType(f.Type)
	}
	if !known {
		return n, fmt.Errorf("%q has the unknown type %q, or the wrong fields for it", f.Name, f.Type)
	}
	return n, nil
}

// holderAmong returns the position of the file's node that holds f, or -1.
func (f ownersField) holderAmong(stored []node, same func(a, b string) bool) int {
	if f.ID != nil && slices.ContainsFunc(stored, func(n node) bool { return n.id != 0 }) {
		return slices.IndexFunc(stored, func(n node) bool { return n.id == *f.ID })
	}
	if f.ID == nil && f.Stored == nil {
		f.Stored = []string{f.Name}
	}
	for _, name := range f.Stored {
		if at := slices.IndexFunc(stored, func(n node) bool { return n.Name == name || f.ID == nil && same(n.Name, name) }); at >= 0 {
			return at
		}
	}
	return -1
}

// renamed is renamedMembers for a file's columns. An Iceberg table's name mapping counts unless the file has all of its ids.
func renamed(schema []ownersField, stored []node) []node {
	hasMapping := !slices.ContainsFunc(schema, ownersField.lacksAnID) && slices.ContainsFunc(schema, func(f ownersField) bool { return f.Stored != nil })
	if hasMapping && !allHaveIDs(stored) {
		stored = withoutIDs(stored)
	}
	return renamedMembers(schema, stored)
}

// renamedMembers returns a file's nodes with the names of the fields that they hold. The others get a name that goes with none.
func renamedMembers(fields []ownersField, stored []node) []node {
	const unheld = "\x00"
	if fields == nil {
		return stored
	}
	nodes := slices.Clone(stored)
	for i := range nodes {
		nodes[i].Name = unheld
	}
	var inAnotherCase []ownersField
	for _, f := range fields {
		if at := f.holderAmong(stored, func(_, _ string) bool { return false }); at >= 0 {
			nodes[at] = f.rename(stored[at], f.Name)
		} else {
			inAnotherCase = append(inAnotherCase, f)
		}
	}
	for _, f := range inAnotherCase {
		if at := f.holderAmong(stored, sameName); at >= 0 && nodes[at].Name == unheld {
			nodes[at] = f.rename(stored[at], f.Name)
		}
	}
	return nodes
}

func (f ownersField) rename(n node, name string) node {
	n.Name = name
	if f.Type == "struct" && n.Logical == "" {
		n.Children = renamedMembers(f.Fields, n.Children)
	} else if n.Logical == strings.ToUpper(f.Type) && len(n.Children) == 1 && len(n.Children[0].Children) == len(f.Fields) && f.Fields != nil {
		inner := node{Repeated: n.Children[0].Repeated}
		for i, part := range n.Children[0].Children {
			inner.Children = append(inner.Children, f.Fields[i].rename(part, ""))
		}
		n.Children = []node{inner}
	}
	return n
}

func (f ownersField) lacksAnID() bool {
	return f.ID == nil || slices.ContainsFunc(f.Fields, ownersField.lacksAnID)
}

// allHaveIDs passes over the repeated groups of lists and maps, which never have one.
func allHaveIDs(nodes []node) bool {
	return !slices.ContainsFunc(nodes, func(n node) bool { return n.id == 0 && (!n.Repeated || !n.isGroup()) || !allHaveIDs(n.Children) })
}

func withoutIDs(nodes []node) []node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].id, nodes[i].Children = 0, withoutIDs(nodes[i].Children)
	}
	return nodes
}

// follow gives the table the columns of its Schema, and leaves each file the partition values that count.
func (t *table) follow(files []*description) error {
	root, err := ownersField{Type: "struct", Fields: t.Schema}.node()
	if err != nil {
		return fmt.Errorf("in the schema of %s, %w", t.Name, err)
	}
	t.Columns = root.Children
	needsIDs := !slices.ContainsFunc(t.Schema, func(f ownersField) bool { return f.ID == nil || f.Stored != nil })
	for i, d := range files {
		if needsIDs && !slices.ContainsFunc(d.fields, func(n node) bool { return n.id != 0 }) {
			return fmt.Errorf("%s has no field ids, and %s has no name mapping", d.url, t.Name)
		}
		given := t.files[i].Partition
		d.fields, t.files[i].Partition, t.largestFooter = renamed(t.Schema, d.fields), nil, max(t.largestFooter, d.footerBytes)
		for column, at := range counterparts(d.fields, t.Columns) {
			c, f := &t.Columns[column], t.Schema[column]
			if at >= 0 {
				if c.Conflict == "" && !f.admit(c, d.fields[at], d.isEmpty[at]) {
					*c = node{Name: c.Name, valueType: valueType{Family: familyNull},
						Conflict: fmt.Sprintf("column %q is %s in %s, which cannot be read as %s", c.Name, d.fields[at], d.url, c)}
				}
				continue
			}
			values := slices.DeleteFunc(slices.Clone(given), func(p partitionValue) bool { return p.Name != c.Name })
			if f.Default != nil {
				values = append(values, partitionValue{Name: c.Name, Text: append([]byte{}, unescape(*f.Default)...)})
			}
			if len(values) == 0 || values[0].Text == nil || c.isNull() {
				continue
			}
			if _, ok := storedValue(string(values[0].Text), c.valueType); !ok || c.isGroup() {
				return fmt.Errorf("%s lacks the column %q, and %q is no %s", d.url, c.Name, values[0].Text, c)
			}
			t.files[i].Partition = append(t.files[i].Partition, partitionValue{Name: c.Name, Text: values[0].Text, AsStored: true})
		}
	}
	noteStated(t.Columns, files)
	return nil
}

// admit reports whether a file's node can be read as the table's, which gets the files' type where f gives none.
func (f ownersField) admit(ours *node, theirs node, isEmpty bool) (ok bool) {
	switch {
	case f.Type == "":
		*ours, ok = unite(*ours, theirs.settled())
		return ok
	case isEmpty || theirs.isNull():
		return true
	case ours.Repeated != theirs.Repeated || !fits(*ours, theirs):
		return false
	case !ours.isGroup():
		return readsAs(theirs.valueType, ours.valueType)
	case ours.Logical != theirs.Logical:
		return false
	case f.Type != "struct":
		ours, theirs = &ours.Children[0], theirs.Children[0]
	}
	for i, at := range counterparts(theirs.Children, ours.Children) {
		if at < 0 && (f.Type != "struct" || f.Fields[i].Default != nil) || at >= 0 && !f.Fields[i].admit(&ours.Children[i], theirs.Children[at], theirs.Children[at].isEmpty) {
			return false
		}
	}
	return true
}

// readsAs reports whether a table may have a file in which a leaf of one type is stored as another.
func readsAs(stored, t valueType) bool {
	switch {
	case t.Family == familyBytes:
		return stored.Family == t.Family && (t.Width == 0 || t.Width == stored.Width)
	case t.hasUnit():
		return stored.Family == t.Family || stored.Family == familyDate && t.Family == familyTimestamp
	case t.Digits > 0 && stored.Bits > 0:
		return t.Digits-t.Scale >= len(strconv.FormatUint(1<<(stored.Bits-1), 10))
	case t.Physical == format.Double && stored.Bits > 0:
		return stored.Bits <= 32
	case stored.Unsigned && stored.Bits == t.Bits:
		return true // No job publishes a value that is too large for it.
	}
	united, ok := uniteTypes(t, stored)
	return ok && united == t
}

// recast returns what turns stored values into those of the table's type t, or nil if they are hashed alike as they are.
func recast(stored, t valueType) func(*values) *values {
	var n, unit big.Int
	var word func() uint64 // of n
	switch {
	case t.Physical == format.Double && stored.Bits > 0:
		word = func() uint64 { return math.Float64bits(float64(n.Int64())) }
	case t.hasUnit() && stored.Family == familyDate:
		unit.Mul(tenTo(t.Scale), big.NewInt(86400))
		word = func() uint64 { return uint64(n.Mul(&n, &unit).Int64()) }
	case t.hasUnit() && stored.Physical == format.Int96:
		unit.Set(tenTo(stored.Scale - t.Scale))
		word = func() uint64 { return uint64(n.Div(&n, &unit).Int64()) }
	case t.hasUnit() && stored.Scale > t.Scale:
		unit.Set(tenTo(stored.Scale - t.Scale))
		word = func() uint64 {
			if was := n.Int64(); was == math.MaxInt64 || was == -math.MaxInt64 { // DuckDB's infinities
				return uint64(was)
			}
			return uint64(n.Quo(&n, &unit).Int64())
		}
	default:
		return nil
	}
	var out values
	return func(v *values) *values {
		out.words = out.words[:0]
		for _, w := range v.words {
			n.SetInt64(int64(w))
			out.words = append(out.words, word())
		}
		for _, s := range v.spans {
			setLarge(&n, stored, v.data[s.from:s.to])
			out.words = append(out.words, word())
		}
		return &out
	}
}

// readers returns all that a file's leaf goes into, for one of its bindings.
func (in *input) readers(sums rowSums, b binding, stored valueType) []accumulator {
	t := in.Columns[b.column].leafAt(b.index).valueType
	var convert func(*values) *values
	if in.Schema != nil && b.gap == nil {
		if convert = recast(stored, t); convert != nil {
			stored = t
		} else if stored.Bits > 0 {
			stored.Digits = t.Digits // so that an integer is brought to a decimal's scale
		}
	}
	into := slices.Concat(in.accumulators(sums, b, stored), in.rulers(sums, b, stored))
	for i := 0; i < len(into) && convert != nil; i++ {
		hash := into[i].hash
		into[i].hash = func(v *values, hashes []uint64) { hash(convert(v), hashes) }
	}
	return into
}

// storedValue reads a value that is spelled as Parquet stores it: a date, a time or a decimal as its integer.
func storedValue(text string, t valueType) (_ values, ok bool) {
	one := func(word uint64) values { return values{words: []uint64{word}} }
	bytes := func(data []byte) values { return values{data: data, spans: []span{{0, uint32(len(data))}}} }
	switch {
	case t.Family == familyBytes:
		return bytes([]byte(text)), t.Width == 0 || t.Width == len(text)
	case t.Family == familyBoolean:
		word, ok := map[string]uint64{"false": 0, "true": 1}[text]
		return one(word), ok
	case t.Physical == format.Float:
		x, err := strconv.ParseFloat(text, 32)
		return one(uint64(math.Float32bits(float32(x)))), err == nil
	case t.Physical == format.Double:
		x, err := strconv.ParseFloat(text, 64)
		return one(math.Float64bits(x)), err == nil
	}
	n, ok := new(big.Int).SetString(text, 10)
	if !ok || n.BitLen() > 8*t.Width {
		return values{}, false
	} else if t.Physical != format.FixedLenByteArray {
		return one(uint64(n.Int64())), n.IsInt64()
	} else if n.Sign() < 0 {
		n.Add(n, new(big.Int).Lsh(big.NewInt(1), uint(8*t.Width)))
	}
	return bytes(n.FillBytes(make([]byte, t.Width))), true
}

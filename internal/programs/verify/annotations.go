package verify

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	flatbuffers "github.com/google/flatbuffers/go"

	"lockstep/internal/lazy"
)

// annotations are what a footer's metadata says of a top-level column.
type annotations struct {
	// Meaning names an Arrow type whose values are not those that Parquet's type suggests,
	// as a month of pandas is stored as an integer.
	Meaning string `json:"meaning,omitempty"`
	// Stated has every meaning and time zone that the column is given, or a part of it, which it then names: in a table, by any of its files.
	Stated []string `json:"stated,omitempty"`
	// Binding has those that the output must state too: they change what a part's numbers stand for, in a file with values for all parts.
	Binding []string `json:"binding,omitempty"`
	// IsMasked says that pandas reads it as integers even if some are NULL.
	IsMasked bool `json:"masked,omitempty"`
}

// meansAs reports whether equal stored values of two columns stand for the same thing. They do if one has none.
func (n node) meansAs(other node) bool {
	return n.Meaning == other.Meaning || n.isNull() || other.isNull() || n.AllNull || other.AllNull
}

func (n node) withMeaning() string {
	if n.Meaning == "" {
		return n.String()
	}
	return fmt.Sprintf("%s (%s)", n, n.Meaning)
}

var maskedDtype = lazy.Compile(`^(U?Int\d+|u?int\d+\[pyarrow\])$`)

// annotatedFields returns the file's columns with their annotations. Metadata that
// cannot be parsed says nothing, as to most readers.
func (s *scanner) annotatedFields() []node {
	var (
		meanings []annotations
		pandas   struct {
			Columns []struct {
				Name  string `json:"field_name"`
				Dtype string `json:"numpy_type"`
			}
		}
	)
	for _, entry := range s.Metadata {
		switch entry.Key {
		case "ARROW:schema":
			meanings = arrowMeanings(entry.Value)
		case "pandas":
			_ = json.Unmarshal([]byte(entry.Value), &pandas)
		}
	}
	dtypes := map[string]string{}
	for _, c := range pandas.Columns {
		dtypes[c.Name] = c.Dtype
	}
	fields := slices.Clone(s.fields)
	for i, f := range fields {
		if len(meanings) == len(fields) {
			fields[i].annotations = meanings[i]
		}
		fields[i].IsMasked = maskedDtype.MatchString(dtypes[f.Name])
		if meaning := f.paddedIntervals(dtypes[f.Name]); meaning != "" && fields[i].Meaning == "" {
			fields[i].Meaning, fields[i].Stated = meaning, append(fields[i].Stated, meaning)
		}
	}
	return fields
}

// The places of members in the tables of Arrow's Message.fbs and Schema.fbs, and two values of its union of types.
const (
	messageSchema, schemaFields            = 2, 1
	fieldTypeTag, fieldType, fieldMetadata = 2, 3, 6
	fieldName, fieldChildren               = 0, 5
	timestampZone                          = 1
	intBits, intIsSigned, durationUnit     = 0, 1, 0
	pairKey, pairValue                     = 0, 1
	tagInt, tagDuration                    = 2, 18
	tagTimestamp, tagStruct, tagMap        = 10, 13, 17
)

// arrowMeanings returns the meanings in each field of an Arrow schema in base64.
func arrowMeanings(text string) (meanings []annotations) {
	defer func() {
		if recover() != nil { // an offset is out of range
			meanings = nil
		}
	}()
	data, _ := base64.StdEncoding.DecodeString(text)
	if string(data[:4]) == "\xff\xff\xff\xff" { // newer writers put this before the length
		data = data[4:]
	}
	message := flatbuffers.Table{Bytes: data, Pos: 4 + flatbuffers.GetUOffsetT(data[4:])}
	unvisited := len(data) / 4
	for _, field := range members(member(message, messageSchema), schemaFields) {
		meanings = append(meanings, annotations{Meaning: arrowMeaning(field), Stated: statedIn(field, "", false, &unvisited)})
	}
	return meanings
}

const inThePart = " in the part "

// statedIn returns the meanings of a field and of its parts. Damage can make those lead in a circle, so it visits only so many.
// Only the members of a struct go by name: writers differ on what to call the parts of lists, and of the entries of maps.
func statedIn(field flatbuffers.Table, part string, isEntries bool, unvisited *int) (stated []string) {
	if *unvisited--; *unvisited < 0 {
		return nil
	}
	if meaning := arrowMeaning(field); meaning != "" {
		stated = append(stated, meaning+part)
	}
	tag := field.GetByteSlot(vtableSlot(fieldTypeTag), 0)
	if tag == tagTimestamp {
		if zone := textOf(member(field, fieldType), timestampZone); !slices.Contains([]string{"", "UTC", "Etc/UTC", "+00:00"}, zone) {
			stated = append(stated, "times in "+zone+part)
		}
	}
	for i, child := range members(field, fieldChildren) {
		step := fmt.Sprintf("[%d]", i)
		if tag == tagStruct && !isEntries {
			step = "." + strings.ToLower(textOf(child, fieldName))
		}
		stated = append(stated, statedIn(child, cmp.Or(part, inThePart)+step, tag == tagMap, unvisited)...)
	}
	return stated
}

// noteStated sets Stated and Binding in a table's columns.
func noteStated(columns []node, files []*description) {
	for _, d := range files {
		for i, at := range counterparts(columns, d.fields) {
			if f := d.fields[i]; at >= 0 && f.Stated != nil {
				columns[at].Stated = unionOf(columns[at].Stated, f.Stated)
				if d.rows > 0 && !f.hasEmptyPart() {
					columns[at].Binding = unionOf(columns[at].Binding, slices.DeleteFunc(slices.Clone(f.Stated), func(meaning string) bool {
						return !ofNumbers.MatchString(meaning) || !strings.Contains(meaning, inThePart)
					}))
				}
			}
		}
	}
}

func unionOf(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (n node) hasEmptyPart() bool {
	return n.isEmpty || slices.ContainsFunc(n.Children, node.hasEmptyPart)
}

// ofNumbers matches the meanings that make a stored number stand for another value.
var ofNumbers = lazy.Compile(`^(duration in |U?Int\d|pandas\.period)`)

// checkMeaning returns an error if the output's field says that the stored values stand for something else
// than they did. Another engine may say nothing of that, and may describe the same values by an extension
// of its own, as one does that reads Parquet's geometry as geoarrow.wkb.
func (w outputColumn) checkMeaning(got node, isOwn bool) error {
	for _, meaning := range got.Stated {
		if (isOwn || ofNumbers.MatchString(meaning)) && !slices.Contains(w.Stated, meaning) && !slices.Contains(w.other.Stated, meaning) {
			return fmt.Errorf("column %q is said to hold %.100s, which it does in no input", got.Name, meaning)
		}
	}
	for _, source := range []node{w.node, w.other} {
		if isOwn && source.Meaning != "" && !source.AllNull && got.Meaning == "" {
			return fmt.Errorf("column %q is no longer said to hold %.100s", got.Name, source.Meaning)
		}
	}
	for _, meaning := range w.Binding {
		if isOwn && w.key == nil && w.from.Schema == nil && !slices.Contains(got.Stated, meaning) { // A declared schema may drop or rename the part.
			return fmt.Errorf("column %q is no longer said to hold %.100s", got.Name, meaning)
		}
	}
	return nil
}

var floatIntervals = lazy.Compile(`^interval\[float64, (\w+)\]$`)

// paddedIntervals returns the meaning of pandas' intervals of integers, if the column has such bounds and
// pandas is told to read them as floats, which can be NULL. That dtype takes the place of the Arrow extension.
func (n node) paddedIntervals(dtype string) string {
	match := floatIntervals().FindStringSubmatch(dtype)
	if match == nil || len(n.Children) != 2 || n.Children[0].Bits == 0 {
		return ""
	}
	bound := n.Children[0]
	family := map[bool]string{false: "int", true: "uint"}[bound.Unsigned]
	return fmt.Sprintf(`pandas.interval{"subtype": "%s%d", "closed": %q}`, family, bound.Bits, match[1])
}

func arrowMeaning(field flatbuffers.Table) (meaning string) {
	switch t := member(field, fieldType); field.GetByteSlot(vtableSlot(fieldTypeTag), 0) {
	case tagDuration:
		meaning = "duration in " + []string{"s", "ms", "us", "ns"}[t.GetInt16Slot(vtableSlot(durationUnit), 1)]
	case tagInt:
		if bits := t.GetInt32Slot(vtableSlot(intBits), 0); bits > 64 {
			meaning = fmt.Sprint(map[bool]string{true: "Int", false: "UInt"}[t.GetBoolSlot(vtableSlot(intIsSigned), false)], bits)
		}
	}
	metadata := map[string]string{}
	for _, pair := range members(field, fieldMetadata) {
		metadata[textOf(pair, pairKey)] = textOf(pair, pairValue)
	}
	// Parquet has types of its own for UUIDs and JSON.
	if name := metadata["ARROW:extension:name"]; name != "" && name != "arrow.uuid" && name != "arrow.json" {
		meaning += " " + name + metadata["ARROW:extension:metadata"]
	}
	return strings.TrimSpace(meaning)
}

// vtableSlot returns the offset in a vtable of a table's nth member.
func vtableSlot(n int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*n) }

func offsetOf(t flatbuffers.Table, n int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(vtableSlot(n)))
}

func member(t flatbuffers.Table, n int) (child flatbuffers.Table) {
	t.Union(&child, offsetOf(t, n))
	return child
}

func members(t flatbuffers.Table, n int) (children []flatbuffers.Table) {
	at := offsetOf(t, n)
	for i := 0; at != 0 && i < t.VectorLen(at); i++ {
		children = append(children, flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(t.Vector(at) + flatbuffers.UOffsetT(4*i))})
	}
	return children
}

func textOf(t flatbuffers.Table, n int) string {
	if at := offsetOf(t, n); at != 0 {
		return string(t.ByteVector(t.Pos + at))
	}
	return ""
}

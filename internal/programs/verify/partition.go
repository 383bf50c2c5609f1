package verify

import (
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/lazy"
)

// A partitionValue is what a column holds in every row of a file.
type partitionValue struct {
	Name string `json:"name"`
	Text []byte `json:"text"` // nil for NULL
	// IsBare says that the path has nullWord without an escape, which would make it the word.
	IsBare bool `json:"bare,omitempty"`
	// AsStored says that it is for a column of a Schema that the file lacks: see storedValue.
	AsStored bool `json:"as_stored,omitempty"`
}

var escape = lazy.Compile(`%[[:xdigit:]]{2}`)

func unescape(text string) string {
	return escape().ReplaceAllStringFunc(text, func(e string) string {
		b, _ := hex.DecodeString(e[1:]) // the expression lets only digits through
		return string(b)
	})
}

// parsePartition returns the values of those steps that are name=value.
func parsePartition(steps []string) []partitionValue {
	var partition []partitionValue
	for _, step := range steps {
		name, text, _ := strings.Cut(step, "=")
		switch {
		case name == step || name == "":
		case text == "__HIVE_DEFAULT_PARTITION__":
			partition = append(partition, partitionValue{Name: unescape(name)})
		default:
			partition = append(partition, partitionValue{Name: unescape(name), Text: append([]byte{}, unescape(text)...), IsBare: text == nullWord})
		}
	}
	return partition
}

// overrule returns a path's values with a line's own in their place, or after them.
func overrule(inPath, own []partitionValue) []partitionValue {
	for _, p := range own {
		if at := slices.IndexFunc(inPath, func(q partitionValue) bool { return sameName(p.Name, q.Name) }); at >= 0 {
			inPath[at] = p
		} else {
			inPath = append(inPath, p)
		}
	}
	return inPath
}

// nullWord is NULL to some writers, and a string to others. So it is NULL in a column of any other type.
const nullWord = "NULL"

func (p partitionValue) isNullIn(t valueType) bool {
	return p.Text == nil || p.IsBare && t != stringType()
}

func dateType() valueType {
	return valueType{Physical: format.Int32, Width: 4, Logical: "DATE", Family: familyDate}
}

func stringType() valueType {
	return valueType{Physical: format.ByteArray, Logical: "STRING", Family: familyBytes}
}

// parse returns a value's narrowest type and, unless that is a string, the value
// as a word. A number or date counts as one only if it would be printed back the same.
func (p partitionValue) parse() (valueType, uint64) {
	text := string(p.Text)
	if p.Text == nil || p.IsBare {
		return valueType{Family: familyNull}, 0
	}
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && strconv.FormatInt(n, 10) == text {
		return integerType(64, false), uint64(n)
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil && day.Format(time.DateOnly) == text {
		return dateType(), uint64(day.Unix() / 86400)
	}
	return stringType(), 0
}

// isOf reports whether the value is spelled as one of type t, and is within its range.
func (p partitionValue) isOf(t valueType) bool {
	own, word := p.parse()
	switch {
	case p.isNullIn(t), t == stringType():
		return true
	case t.Physical == format.Boolean:
		return string(p.Text) == "true" || string(p.Text) == "false"
	case t.Unsigned:
		n, err := strconv.ParseUint(string(p.Text), 10, t.Bits)
		return err == nil && strconv.FormatUint(n, 10) == string(p.Text)
	case t.Bits > 0:
		sign := int64(word) >> (t.Bits - 1)
		return own.Bits > 0 && (sign == 0 || sign == -1)
	}
	return own == t
}

// addTo adds the value, read as type t, to every row.
func (p partitionValue) addTo(into []accumulator, t valueType) {
	if p.isNullIn(t) {
		return
	}
	v := values{data: p.Text, spans: []span{{0, uint32(len(p.Text))}}}
	if p.AsStored {
		v, _ = storedValue(string(p.Text), t) // follow has checked it
	} else if t.Family != familyBytes {
		_, word := p.parse()
		if string(p.Text) == "true" {
			word = 1
		} else if t.Unsigned {
			word, _ = strconv.ParseUint(string(p.Text), 10, 64) // isOf has checked it
		}
		v = values{words: []uint64{word}}
	}
	for _, a := range into {
		var term [1]uint64
		a.hash(&v, term[:])
		for i := range a.sums {
			a.sums[i] += term[0]
		}
	}
}

// partitionColumns returns the columns that some files' partition values make.
func partitionColumns(files []inputFile) []node {
	var columns []node
	for _, f := range files {
		for _, p := range f.Partition {
			t, _ := p.parse()
			at := findColumn(columns, p.Name)
			if at < 0 {
				columns = append(columns, node{Name: p.Name, valueType: t})
				continue
			}
			united, ok := uniteTypes(columns[at].valueType, t)
			if !ok {
				united = stringType()
			}
			columns[at].valueType = united
		}
	}
	return columns
}

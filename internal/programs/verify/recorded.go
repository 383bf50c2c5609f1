package verify

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go/format"
)

// recordedPartitions returns the partition columns of the job that wrote the file, if one did.
func (s *scanner) recordedPartitions() (columns []node) {
	var record []struct{ Name, Type string }
	for _, entry := range s.Metadata {
		if entry.Key == "lockstep.partitions" && strings.HasPrefix(s.Writer, "lockstep ") {
			_ = json.Unmarshal([]byte(entry.Value), &record) // Without it the types are guessed.
		}
	}
	for _, c := range record {
		t, known := map[string]valueType{"string": stringType(), "date32": dateType(), "bool": bareType(format.Boolean, 0)}[c.Type]
		sign, digits, _ := strings.Cut(c.Type, "int")
		if bits, err := strconv.Atoi(digits); err == nil {
			t, known = integerType(bits, sign == "u"), true
		}
		if known {
			columns = append(columns, node{Name: c.Name, valueType: t})
		}
	}
	return columns
}

// recordedType returns the widest type that the files record for a partition column, if it holds all values.
// What a file with a NULL there records counts only if the column has nothing else.
func (t *table) recordedType(c node, files []*description) (widest valueType, found bool) {
	for i, d := range files {
		at := findColumn(d.recorded, c.Name)
		for _, p := range t.files[i].Partition {
			if at < 0 || !sameName(p.Name, c.Name) || (p.Text == nil || p.IsBare) && !c.isNull() {
				continue
			}
			if own := d.recorded[at].valueType; own == stringType() {
				return own, !c.isNull()
			} else if own.Bits >= widest.Bits {
				widest, found = own, true
			}
		}
	}
	return widest, found && t.holds(widest, c, true)
}

package annotation

import (
	"cmp"
	"encoding/json"

	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
)

// Metadata returns the footer metadata under which the fields of a new file mean
// what they did in their tables. There is a Column for each field.
func Metadata(schema *columnar.Schema, columns []*Column) (map[string]string, error) {
	for _, c := range columns {
		if err := cmp.Or(c.checkCategories(), c.checkIntervals()); err != nil {
			return nil, err
		}
	}
	metadata, err := calendarMetadata(columns)
	if err != nil {
		return nil, err
	}
	types := schema.Types()
	noteUnits(metadata, types, columns)
	forSpark, err := sparkSchema(types, columns)
	if err != nil {
		return nil, err
	}
	for key, value := range map[string]map[string]any{
		pandasKey: pandasMetadata(types, columns), sparkSchemaKey: forSpark, geoKey: geoMetadata(types, columns),
	} {
		if value != nil {
			text, _ := json.Marshal(value) // it was read from JSON
			metadata[key] = string(text)
		}
	}
	// Where there is an Arrow schema, pyarrow takes all other metadata from it.
	if fields := arrowFields(types, columns); fields != nil {
		metadata[arrow.Key] = arrow.Encode(fields, metadata)
	}
	return metadata, nil
}

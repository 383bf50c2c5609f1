package annotation

import (
	"encoding/json"

	"lockstep/internal/data/columnar"
)

// geoKey is where GeoParquet says which columns are geometries, and in which
// coordinate system.
const geoKey = "geo"

func (c *Column) readGeo(w *parsedFooter, name string) error {
	meaning := ""
	if stated, ok := w.geo.Columns[name]; ok {
		// The other entries describe one file's rows. No types means any.
		c.geo = map[string]any{"geometry_types": []string{}}
		for _, key := range []string{"encoding", "crs", "edges", "epoch"} {
			if value, ok := stated[key]; ok {
				c.geo[key] = value
			}
		}
		meaning = c.geometry()
	}
	return c.assert(w, "the GeoParquet type", meaning)
}

// geometry spells the column's GeoParquet type, if it has one.
func (c *Column) geometry() string {
	if c.geo == nil {
		return ""
	}
	text, _ := json.Marshal(c.geo) // it was read from JSON
	return string(text)
}

// geoMetadata returns nil unless a column is a geometry.
func geoMetadata(types []columnar.Type, columns []*Column) (metadata map[string]any) {
	geometries := map[string]any{}
	for i, t := range types {
		if columns[i].geo == nil {
			continue
		}
		geometries[t.Name] = columns[i].geo
		if metadata == nil {
			metadata = map[string]any{"version": "1.1.0", "primary_column": t.Name, "columns": geometries}
		}
	}
	return metadata
}

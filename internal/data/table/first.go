package table

// KeepFirst leaves out the row groups that come after so many rows.
func (t *Table) KeepFirst(rows int64) {
	if t.IsText() {
		t.keepFirstText(rows)
		return
	}
	for i, f := range t.Files {
		t.Files[i].Groups = nil
		for _, g := range f.Groups {
			if rows > 0 {
				t.Files[i].Groups, rows = append(t.Files[i].Groups, g), rows-g.Rows
			} else {
				t.Rows, t.Pruned, t.Bytes = t.Rows-g.Rows, t.Pruned+g.Rows, t.Bytes-float64(g.Size)
			}
		}
	}
}

package files

import (
	"fmt"
	"testing"

	"lockstep/test/duck"
)

func TestDrawnJSONLinesGiveDuckDBsRowsWhileWorkersDie(t *testing.T) {
	p := newPlace(t, false)
	p.export("t.jsonl", `SELECT * EXCLUDE (seen, instant), uuid() AS u, [id, NULL, k][:k % 4] AS list, CASE WHEN flag THEN {'x': x, 'in': [{'note': note, 'l': [[k], []]}, NULL]} END AS nested,
		CASE WHEN flag THEN to_json(k) ELSE to_json([note]) END AS mixed, MAP {'key' || k: id} AS map FROM (`+drawn(50_000, 5)+")", "FORMAT json")
	for _, name := range p.pack("t.jsonl") {
		p.gives("SELECT * FROM read_json("+duck.Quote(p.path("t.jsonl"))+")", append(p.dying(), "sql", "--table", "t="+p.url(name), "--workers", "4", "--rounds", "3", "SELECT * FROM t")...)
	}
}

func TestDrawnFeaturesGiveTheRowsThatTheyWereWrittenFrom(t *testing.T) {
	const gff = `SELECT c, 'lab' AS source, 'exon' AS type, id, stop, x, strand, nullif(k % 4, 3) AS phase, `
	from := `FROM (SELECT *, 'chr' || k % 23 AS c, id + k AS stop, ['+', '-', NULL][k % 3 + 1] AS strand FROM (` + drawn(60_000, 9) + "))"
	for _, c := range []struct{ name, written, read string }{
		{"t.bed", "SELECT c, id, stop, code, k, strand ", "SELECT c, id, stop, code, k, strand "},
		{"t.gtf", gff + `'gene_id "' || code || '"; tag "a"; level ' || k || '; tag "b; c";' `, gff + "MAP {'gene_id': code, 'tag': 'a,b; c', 'level': k::VARCHAR} "},
		{"t.gff3", gff + "'ID=' || code || ';Note=' || url_encode(coalesce(note, '')) ", gff + "MAP {'ID': code, 'Note': coalesce(note, '')} "},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := newPlace(t, false)
			p.export(c.name, c.written+from, "FORMAT csv, DELIMITER '\t', HEADER false, QUOTE '', NULLSTR '.'")
			p.write(c.name, fmt.Appendf(nil, "# drawn\n%s", p.read(c.name)))
			for i, name := range p.pack(c.name) {
				p.gives(c.read+from, append(p.dying()[:2*(i%2)], "sql", "--table", "t="+p.url(name), "--workers", "3", "--rounds", "3", "SELECT * FROM t")...)
			}
		})
	}
}

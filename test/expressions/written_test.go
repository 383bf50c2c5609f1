package expressions_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/sql"
)

// Users write these, and they are not drawn. They go through the parser too.
func TestWrittenExpressionsMeanWhatTheyDoInDuckDB(t *testing.T) {
	tb := drawTable(t, rand.New(rand.NewPCG(3, 0)))
	texts := []string{"c3 + 1 IN (2, c1, NULL, c2)", "upper(c18) IN ('A', c18, c19)", "c29 IN (c30, NULL, c29)", "c32 IN (c33, c32)"}
	for value := range strings.SplitSeq("2024-01-02T10:00Z|2024-01-02T10:00+02:00|2024-01-02 10:00-03|2024-01-02 10:00:00 gmt|2024-01-02T|10:00|10:00Z", "|") {
		for _, to := range []string{"DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ"} {
			texts = append(texts, "('"+value+"' || substring(c18, 1, 0))::"+to)
		}
	}
	for _, text := range texts {
		q := must(must(sql.Parse("SELECT " + text + " FROM t")).Bind(map[string]*columnar.Schema{"t": tb.schema}))
		if difference := tb.compareExpression(t, term{"(" + text + ")", q.Root.(*sql.Project).Values[0]}); difference != "" {
			t.Errorf("%s: %s", text, difference)
		}
	}
}

package queries_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/engine/sql"
	"lockstep/test/queries"
)

// These are numbers of a row of tagged's t. Those of one group differ in little, so that a binder could take one for another.
// A ~ is a place where spaces make no difference, and @ is the table.
var nearTwins = [][]string{
	{"len(list_filter(l,~lambda x: x~>~2))", "len(list_filter(l,~lambda x,~i: i~>~2))", "len(list_filter(l,~lambda x,~i: x~>~2))"},
	{"m.A", "m.a", "st.dp", "st.DP~+~0"},
	{"(n~<~ANY~(l))::INT", "(n~>~ANY~(l))::INT", "(n~<~ALL~(l))::INT", "(k~<~ANY~(l))::INT"},
	{"n~-~(SELECT count(*) FROM @ z WHERE z.k~<~t.k)", "n~-~(SELECT count(*) FROM @ z WHERE z.k~<=~t.k)", "n~*~(SELECT count(*) FROM @ z WHERE z.k~=~t.k)"},
	{"(SELECT n FROM @ z ORDER BY n LIMIT 1)~+~k", "(SELECT n FROM @ z ORDER BY n DESC LIMIT 1)~+~k", "(SELECT max(x)~+~k FROM unnest(l) e(x))"},
}

var drawnTests = []string{
	"EXISTS~(FROM @ z WHERE z.k~=~t.k AND z.id~<~t.id)", "n IN~(SELECT n~+~1 FROM @ z WHERE z.id~<~t.id)", "k IN~(SELECT id~*~2 FROM u)",
	"EXISTS~(SELECT 1 FROM @ z WHERE z.k~<~t.k GROUP BY n)", "7~<~ANY~(l[3:])", "n~%~3~>~0",
}

// A drawnSelect has a key, some items, and perhaps a test that it both selects and filters by.
type drawnSelect struct {
	key, test, tail string
	items           []string
}

func drawSelect(r *rand.Rand) drawnSelect {
	one := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	s, forms := drawnSelect{key: "id"}, []string{"#", "#", "sum(#)~OVER~(PARTITION BY k)", "rank()~OVER~(ORDER BY #)"}
	if r.IntN(2) == 0 {
		s.key, s.tail = "k", one(" GROUP BY k", " GROUP BY ALL", " GROUP BY ROLLUP~(k)")
		forms = []string{"sum(#)", "max(#)", "count(DISTINCT #)", "list(# ORDER BY id)"}
	} else {
		s.test = one(drawnTests...)
	}
	for range 2 {
		twins, form := nearTwins[r.IntN(len(nearTwins))], one(forms...)
		for _, i := range r.Perm(len(twins))[:2] {
			s.items = append(s.items, strings.Replace(form, "#", twins[i], 1))
		}
	}
	if s.test == "" {
		s.items = append(s.items, one("7~=~ANY~(list(n))", "(SELECT sum(t.n)~+~count(*) FROM unnest([1,~2]))"))
	}
	return s
}

// A rewriting is a way to write a drawnSelect. None changes its answer.
type rewriting struct {
	space, table string
	byAlias      bool
}

// text selects the key and the items that have some places.
func (s drawnSelect) text(how rewriting, places ...int) string {
	var items []string
	for _, i := range places {
		items = append(items, fmt.Sprintf("%s AS c%d", s.items[i], i))
	}
	items, where := append(items, s.key), ""
	if s.test != "" {
		if items, where = append(items, s.test+" AS passes"), " WHERE "+s.test; how.byAlias {
			where = " WHERE passes"
		}
	}
	return strings.NewReplacer("~", how.space, "@", how.table).Replace("SELECT " + commas(items) + " FROM @ t" + where + s.tail)
}

func TestAnAnswerSurvivesRewritingItsQuery(t *testing.T) {
	const each = 2
	plain := rewriting{space: " ", table: "t"}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			withTables(t, tagged, func(j judge) {
				r := rand.New(rand.NewPCG(seed, 0))
				for range each {
					s, all := drawSelect(r), []int{0, 1, 2, 3, 4}
					all = all[:len(s.items)]
					_, err := j.db.Exec("CREATE OR REPLACE TABLE answer AS " + s.text(plain, all...))
					must(t, err)
					for _, how := range []rewriting{plain, {"", "t", false}, {" /* */\n", "t", true}, {" ", "(SELECT * FROM t)", false}, {"", "(FROM t ORDER BY n DESC)", true}} {
						j.plans(t, s.text(how, all...), "FROM answer")
					}
					for i := range all {
						j.plans(t, s.text(plain, i), fmt.Sprintf(`SELECT c%d, COLUMNS('^[^c]') FROM answer`, i))
					}
				}
			})
		})
	}
}

// plans requires that a query's plan, when DuckDB runs that, gives the rows of another query.
func (j judge) plans(t *testing.T, text, want string) {
	t.Helper()
	bound, err := j.bind(text)
	var planned sql.Node
	if err == nil {
		planned, err = j.optimized(bound, uint64(len(text)))
	}
	if err == nil {
		err = queries.Query{Text: want}.Compare(j.db, sqlOf(planned))
	}
	if err != nil {
		t.Errorf("%s\n%v", text, err)
	}
}

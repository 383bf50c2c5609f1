package queries_test

import (
	dbsql "database/sql"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/sql"
	"lockstep/store"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 8, "how many sets of tables to draw, each with 100 queries")
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A judge has the same tables in DuckDB and as schemas.
type judge struct {
	db      *dbsql.DB
	files   map[string]string
	schemas map[string]*columnar.Schema
}

func newJudge(t *testing.T, db *dbsql.DB, files map[string]string) judge {
	j := judge{db, files, map[string]*columnar.Schema{}}
	for name, path := range files {
		s, err := store.Open(t.Context(), filepath.Dir(path))
		must(t, err)
		info, err := os.Stat(path)
		must(t, err)
		f, err := parquet.Open(t.Context(), s, store.Object{Key: info.Name(), Size: info.Size()})
		must(t, err)
		j.schemas[name] = f.Schema
	}
	return j
}

func (j judge) bind(text string) (*sql.Query, error) {
	s, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	return s.Bind(j.schemas)
}

// The outcomes that are no difference in meaning.
const (
	same        = "same names, types and rows"
	failsOnData = "same names and types, and fails on the data"
	failsAtOnce = "has a constant that fails, which DuckDB finds only once a row needs it"
	bothRefuse  = "refused by both"
	weRefuse    = "refused by Lockstep only"
	duckRefuses = "refused by DuckDB only"
)

var (
	dataError   = regexp.MustCompile(`(Out of Range|Conversion) Error|Division by zero|More than one row`)
	badConstant = regexp.MustCompile(`cannot be cast to|overflow:|division by zero|stands for one value`)
)

// compare returns the outcome and any refusal. For a difference it returns only an error.
func (j judge) compare(q queries.Query) (string, error) {
	bound, refusal := j.bind(q.Text)
	if refusal == nil {
		q = j.withUsingKept(q)
	}
	names, types, err := queries.Describe(j.db, q.Text)
	switch {
	case refusal != nil && err != nil:
		return bothRefuse, refusal
	case refusal != nil && badConstant.MatchString(refusal.Error()):
		return failsAtOnce, refusal
	case refusal != nil:
		return weRefuse, refusal
	case err != nil && strings.Contains(err.Error(), "Ambiguous") && strings.Contains(q.Text, "HAVING"):
		return duckRefuses, nil // There it looks for a column even if it would then take the alias.
	case err != nil && strings.Contains(err.Error(), "duplicate alias") && strings.Contains(q.Text, "FULL"):
		return duckRefuses, nil // It finds the columns of a full join's USING by their tables' names.
	case err != nil && strings.Contains(err.Error(), "but the expression has a subquery"):
		return duckRefuses, nil // It cannot use the alias of one.
	case err != nil && dataError.MatchString(err.Error()):
		return duckRefuses, nil // It has folded a constant.
	case err != nil:
		return "", fmt.Errorf("only DuckDB refuses it: %w", err)
	case !slices.Equal(bound.Names, names):
		return "", fmt.Errorf("the names are %q, not %q", bound.Names, names)
	}
	for i, c := range bound.Root.Columns() {
		if c.Type.String() != types[i] {
			return "", fmt.Errorf("the type of %s is %v, not %s", names[i], c.Type, types[i])
		}
	}
	if err := checkTree(bound.Root); err != nil {
		return "", err
	}
	planned, err := j.optimized(bound, uint64(len(q.Text)))
	if err != nil {
		return "", err
	}
	for i, tree := range []sql.Node{bound.Root, planned} {
		switch err := q.Compare(j.db, sqlOf(tree)); {
		case err == nil:
		case !errors.Is(err, duck.ErrDiffers) && dataError.MatchString(err.Error()):
			return failsOnData, nil
		default:
			return "", fmt.Errorf("%w\nThe %s is %s", err, [...]string{"tree", "plan"}[i], sqlOf(tree))
		}
	}
	return same, nil
}

// outside matches the refusals of what DuckDB has and Lockstep does not, as far as clashing names lead there.
var outside = regexp.MustCompile(`a whole row|belongs to an outer query|two tables are called|USER is not supported|must be selected|after (UNION|INTERSECT|EXCEPT)|only in equalities|no common type|a cast from|not supported for|has no member`)

func isOutside(q queries.Query, refusal error) bool {
	if strings.Contains(refusal.Error(), "the limit of 256 tables") { // WITH tables that use each other can multiply that far.
		return q.MostSources > sql.MaxTables
	}
	return q.Careless && outside.MatchString(refusal.Error())
}

// checkRefusal reports whether the binder refuses a query, and fails the test if it should not.
func (j judge) checkRefusal(t *testing.T, q queries.Query) (refused bool) {
	if _, err := j.bind(q.Text); err == nil {
		return false
	}
	if outcome, err := j.compare(q); outcome == weRefuse && !isOutside(q, err) {
		t.Errorf("%s\n%s: %v", q.Text, weRefuse, err)
	}
	return true
}

func TestDrawnQueriesAreBoundAsDuckDBBindsThem(t *testing.T) {
	var mu sync.Mutex
	outcomes := map[string]uint64{}
	t.Cleanup(func() {
		if t.Log(outcomes); outcomes[same] < 50**seeds {
			t.Error("under half of the queries were compared in full")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			must(t, duck.Session(func(db *dbsql.DB) error {
				g := queries.New(seed)
				files, err := g.Load(db, t.TempDir())
				must(t, err)
				j := newJudge(t, db, files)
				for range 100 {
					q := g.Query()
					outcome, err := j.compare(q)
					if outcome == "" || outcome == weRefuse && !isOutside(q, err) {
						t.Errorf("%s\n%v", q.Text, err)
					}
					mu.Lock()
					outcomes[outcome]++
					mu.Unlock()
				}
				return nil
			}))
		})
	}
}

package endtoend

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
)

// oddlyKeyed has structs and lists with NULLs at every level, and columns whose names look like expressions.
func oddlyKeyed(t *testing.T, leftRows, rightRows, padBytes int) job {
	j := newJob(t, false)
	const table = `SELECT i, '%[1]s' || k %% 5 AS chrom, k AS pos, if(k = 8, 'x', k::VARCHAR) AS digits, if(k %% 50 = 0, 'NaN', k / 4)::DOUBLE AS f,
		if(k %% 31 = 0, NULL, {contig: 'c' || k %% 5, position: nullif(k, 7)::INTEGER}) AS locus, {contig: 'c' || k %% 5, position: k::%[2]s} AS wide,
		[['A', 'C'], ['AC'], [], ['A', NULL], NULL][1 + i %% 5] AS alleles, repeat(md5(i::VARCHAR), %[5]d // 32) AS pad,
		k + 1 AS "a b", k + %[3]d AS "pos+1", k + %[3]d AS "locus.position", k AS "f(a", i %% 2 AS "b)", k AS "a,b", k AS "a=b", k AS "5'utr", i %% 3 AS "3'utr"
		FROM (SELECT i, nullif(hash(i + %[3]d) %% %[4]d, 3)::BIGINT AS k FROM range(%[4]d) t(i))`
	write(t, j.Left+"/a.parquet", fmt.Sprintf(table, "chr", "INTEGER", 0, leftRows, padBytes), "ROW_GROUP_SIZE 2048")
	write(t, j.Right+"/a.parquet", fmt.Sprintf(table, "", "BIGINT", 5, rightRows, padBytes), "ROW_GROUP_SIZE 2048")
	return j
}

// joinsAs runs a join, and compares it with DuckDB's on a condition.
func (j job) joinsAs(t *testing.T, on, condition string, workers int, flags ...string) command.Result {
	j.On, j.out = []string{on}, filepath.Join(t.TempDir(), "out")
	result, _ := j.attempt(t, workers, flags...)
	if result.Status != 0 {
		t.Fatal(result)
	}
	expected := filepath.Join(t.TempDir(), "a.parquet")
	write(t, expected, fmt.Sprintf("FROM %s l %s JOIN %s r %s", duck.Filtered(j.Left, j.LeftWhere), j.How, duck.Filtered(j.Right, j.RightWhere), condition))
	want, err := duck.DigestOf(expected)
	must(t, err)
	if got, err := duck.DigestOf(j.out); got != want || want.Rows == 0 {
		t.Errorf("got %v, want %v: %v", got, want, err)
	}
	return result
}

func TestKeysMayBeExpressionsStructsAndListsButNamesComeFirst(t *testing.T) {
	t.Parallel()
	j, n := oddlyKeyed(t, 3000, 700, 0), 0
	kinds := []string{"inner", "left", "right", "full", "semi", "anti"}
	for _, c := range []struct {
		on, condition string
		runs          int
	}{
		{"locus,alleles", "USING (locus, alleles)", 12},
		{"replace(chrom, 'chr', '')=chrom,pos=pos", "ON replace(l.chrom, 'chr', '') = r.chrom AND l.pos = r.pos", 12},
		{"wide=wide", "ON l.wide = r.wide", 1},
		{"wide.position = pos, alleles[1]", "ON l.wide.position = r.pos AND l.alleles[1] = r.alleles[1]", 2},
		{"pos // 10, pos % 10=pos % 5", "ON l.pos // 10 = r.pos // 10 AND l.pos % 10 = r.pos % 5", 1},
		{`pos=pos,pos="a b" - 1`, `ON l.pos = r.pos AND l.pos = r."a b" - 1`, 1},
		{`coalesce(NULL,"pos+1",0)`, `ON coalesce(l."pos+1", 0) = coalesce(r."pos+1", 0)`, 1},
		{"coalesce(pos\n-i, 0)", "ON coalesce(l.pos - l.i, 0) = coalesce(r.pos - r.i, 0)", 1},
		{"digits || ',',5'utr=pos", `ON l.digits = r.digits AND l."5'utr" = r.pos`, 1},
		{"abs(f)", "ON abs(l.f) = abs(r.f)", 1},
		{"pos+1", `USING ("pos+1")`, 1},
		{"locus.position", `USING ("locus.position")`, 1},
		{"f(a,b)", `USING ("f(a", "b)")`, 1},
		{`"a,b",a=b, a b`, `USING ("a,b", "a=b", "a b")`, 1},
		{"5'utr,3'utr", `USING ("5'utr", "3'utr")`, 1},
	} {
		for range c.runs {
			j, by := j, []string{"lookup", "shuffle"}[(n+n/6)%2]
			if j.How = kinds[n%6]; n/6%2 == 1 {
				j.LeftWhere = "i < 300" // so that it is held
				j.Left = oddlyKeyed(t, 400, 1, 0).Left
			}
			n++
			t.Run(fmt.Sprint(c.on, " ", j.How, " by ", by), func(t *testing.T) {
				parallel(t)
				j.joinsAs(t, c.on, c.condition, 3, "--plan", by)
			})
		}
	}
}

func TestComputedKeysAreSpilled(t *testing.T) {
	parallel(t)
	j := oddlyKeyed(t, 60_000, 50_000, 2000)
	j.How, j.LeftWhere = "full", "digits <> 'x'"
	result := j.joinsAs(t, "digits::INTEGER=pos,locus=locus", "ON TRY_CAST(l.digits AS INTEGER) = r.pos AND l.locus = r.locus", 2, "--memory", "128MiB")
	if !strings.Contains(result.String(), "spill") {
		t.Error(result)
	}
}

func TestTheHeavyValuesOfComputedKeysAreSpread(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	const table = "SELECT i, k, if(i = 10, 'x', k::VARCHAR) AS digits, {n: k} AS s, [k] AS l FROM (SELECT i, %s AS k FROM range(40000) t(i))"
	write(t, j.Left+"/a.parquet", fmt.Sprintf(table, "if(i % 10 = 0, i, 7)"), "ROW_GROUP_SIZE 2048")
	write(t, j.Right+"/a.parquet", fmt.Sprintf(table, "i"), "ROW_GROUP_SIZE 2048")
	j.How, j.LeftWhere = "full", "digits <> 'x'"
	for _, on := range []string{"digits::INTEGER=k", "s=s", "k=k,l=l"} {
		j.On = []string{on}
		j.joinsAs(t, on, "ON l.k = r.k", 4, "--plan", "shuffle")
		result, r := j.attempt(t, 4, "--plan", "shuffle", "--overwrite")
		var most int64
		for _, rank := range r.Ranks {
			most = max(most, rank.RowsOut)
		}
		if most == 0 || most > r.RowsOut*2/5 {
			t.Errorf("one rank wrote %d rows: %s", most, result)
		}
	}
}

// See journal/bugs/keys-fail-that-duckdb-skips.md.
func TestGapAJoinComputesAKeyThoughAFilterLeavesTheOtherTableNoRows(t *testing.T) {
	parallel(t)
	j := oddlyKeyed(t, 300, 70, 0)
	j.On, j.RightWhere = []string{"chrom::INTEGER=pos"}, "digits = '1x'"
	if result, _ := j.attempt(t, 1); result.Status != 1 || !strings.Contains(result.Stderr, "cannot be cast") {
		t.Errorf("this bug no longer shows as it did, so change the known issues: %s", result)
	}
}

func TestAKeyThatCannotBeComputedOrCheckedSaysWhy(t *testing.T) {
	parallel(t)
	j := oddlyKeyed(t, 3000, 700, 0)
	for _, c := range []struct {
		verb, on string
		status   int
		phrase   string
	}{
		{"join", "no_such_function(chrom)", 2, "no_such_function"},
		{"join", "locus.nothing", 2, "nothing"},
		{"join", "lower(chrom,pos", 2, "column 16"},
		{"join", "pos,chrom='1'", 2, "must read a column"},
		{"join", "chrom=chrom AND pos=pos", 2, "not a condition"},
		{"join", "pos<=pos", 2, "not a condition"},
		{"join", "i and pos", 2, "no column"},
		{"join", "sum(pos)", 2, "aggregate"},
		{"join --how full", "wide", 2, "join on wide=wide"},
		{"join --workers 2 --overwrite", "chrom::INTEGER", 1, "chr"},
		{"join --workers 2 --overwrite --how semi --expect many-to-one", "locus,alleles", 1, `repeats the key ("c`},
		{"verify", "locus", 2, "only joins on plain columns"},
		{"verify", "lower(chrom)", 2, "only joins on plain columns"},
	} {
		j.On = []string{c.on}
		words := strings.Fields(c.verb)
		result := command.Run(t, nil, j.args(words[0], words[1:]...)...)
		if t.Log(result.Stderr); result.Status != c.status || !strings.Contains(result.Stderr, c.phrase) {
			t.Errorf("want status %d and %q: %s", c.status, c.phrase, result)
		}
	}
}

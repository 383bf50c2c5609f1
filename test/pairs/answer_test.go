package pairs_test

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"lockstep"
	"lockstep/join"
	"lockstep/query"
	"lockstep/test/duck"
)

// DuckDB writes a job's tables, and judges its output.

func (t table) write(db *sql.DB, dir string) error {
	columns := fmt.Sprintf("id, %s AS k, (hash(id) %% 1000)::INT AS g", t.key)
	for i, value := range t.others {
		columns += fmt.Sprintf(", %s AS %s%d", value, filepath.Base(dir), i)
	}
	err := os.Mkdir(dir, 0o700)
	for i := 0; i < t.files && err == nil; i++ {
		_, err = db.Exec(fmt.Sprintf("COPY (SELECT %s FROM range(%d, %d) _(id)) TO %s (ROW_GROUP_SIZE %d)",
			columns, i*t.rows/t.files, (i+1)*t.rows/t.files, duck.Quote(fmt.Sprintf("%s/%d.parquet", dir, i)), t.groupRows))
	}
	return err
}

// sides returns the names of the left and the right table, and their filters.
func (j *job) sides() (names, filters [2]string) {
	if j.largeIsLeft || j.how == "" {
		return [2]string{"large", "small"}, [2]string{j.largeWhere, j.smallWhere}
	}
	return [2]string{"small", "large"}, [2]string{j.smallWhere, j.largeWhere}
}

// operands returns them in SQL, as l and r.
func (j *job) operands() (both [2]string) {
	names, filters := j.sides()
	for i, alias := range []string{" l", " r"} {
		if j.twice && j.first && names[i] == "large" {
			names[i] = "(SELECT large.* FROM large FULL JOIN (SELECT id AS again FROM small) a ON g * 9 = again)"
		}
		if j.aim == unnesting && names[i] == "large" { // A row gives up to three.
			names[i] = "(SELECT large.* REPLACE ((g + n)::INT AS g) FROM large, unnest(range(id % 4)) u(n))"
		}
		if both[i] = names[i] + alias; filters[i] != "" {
			both[i] = fmt.Sprintf("(SELECT * FROM %s t WHERE %s)%s", names[i], filters[i], alias)
		}
	}
	return both
}

// joined returns the query for the rows before any grouping or sorting, with the columns that a join has.
func (j *job) joined() string {
	names, _ := j.sides()
	var columns []string
	for i, alias := range []string{"l", "r"} {
		if i == 1 && (j.how == "" || j.how == semi || j.how == anti) {
			break
		}
		for _, name := range []string{"id", "k", "g"} {
			columns = append(columns, fmt.Sprintf("%s.%s AS %[2]s%s", alias, name, strings.Repeat("_1", i)))
		}
		var others []string
		for n := range map[string]table{"large": j.large, "small": j.small}[names[i]].others {
			others = append(others, fmt.Sprint(names[i], n))
		}
		if j.aim == slabs && j.then != "" { // Whole rows would be spilled first.
			others = []string{"substring(" + strings.Join(others, ", 1, 1) || substring(") + ", 1, 1) AS large0"}
		}
		columns = append(columns, others...)
	}
	from := j.operands()
	text := fmt.Sprintf("SELECT %s FROM %s", strings.Join(columns, ", "), from[0])
	if j.how != "" {
		text += fmt.Sprintf(" %s JOIN %s ON l.k = r.k", j.how, from[1])
	}
	if j.how != "" && j.isSQL && j.condition {
		text += " AND (l.g + r.g) % 3 > 0"
	}
	return text
}

// unsorted returns the job's query without its order and its limit.
func (j *job) unsorted() string {
	large, small := "", "_1"
	if !j.largeIsLeft {
		large, small = small, large
	}
	switch {
	case j.twice && !j.first:
		return fmt.Sprintf("SELECT j.*, again.id AS again FROM (%s) j FULL JOIN (SELECT id FROM small) again ON coalesce(j.g, 1) * 9 = again.id", j.joined())
	case j.aim == earlyGrouping:
		return fmt.Sprintf("SELECT id%s AS id, count(*) AS n, sum(g%s)::BIGINT AS total, min(id%[2]s) AS least, max(id%[2]s) AS most, count(g%[2]s) AS known FROM (%s) j GROUP BY 1", small, large, j.joined())
	case j.then == windows:
		partition := map[bool]string{true: "g < 900", false: "g"}[j.aim == segments]
		return fmt.Sprintf("SELECT *, rank() OVER w AS place, lag(k, 2) OVER w AS before, (sum(g) OVER w)::BIGINT AS total FROM (%s) j WINDOW w AS (PARTITION BY %s ORDER BY id)", j.joined(), partition)
	case j.then == groups:
		other := ""
		if len(j.large.others) > 0 {
			other = ", max(large0) AS most"
		}
		return fmt.Sprintf("SELECT k, g %% 3 AS third, count(*) AS n, sum(id)::BIGINT AS total%s FROM (%s) j GROUP BY 1, 2", other, j.joined())
	}
	return j.joined()
}

// sortKey has many ties.
const sortKey = "coalesce(g // 100, -1)"

func (j *job) sql() string {
	text := j.unsorted()
	if j.then == sorts {
		text = fmt.Sprintf("SELECT * FROM (%s) j ORDER BY %s", text, sortKey)
	}
	if j.then == sorts && j.limit > 0 {
		text += fmt.Sprint(" LIMIT ", j.limit)
	}
	return text
}

// program returns the job's, with its arguments for the tables in dir.
func (j *job) program(dir string) (lockstep.Program, []byte) {
	if j.isSQL {
		tables := map[string]query.Table{"large": {URL: filepath.Join(dir, "large")}, "small": {URL: filepath.Join(dir, "small")}}
		return query.Program, query.Args{SQL: j.sql(), Tables: tables, Plan: j.plan, MinRounds: j.minRounds, Compress: j.compress}.Encode()
	}
	names, filters := j.sides()
	return join.Program, must(json.Marshal(join.Args{
		Left: filepath.Join(dir, names[0]), Right: filepath.Join(dir, names[1]), On: []string{"k=k"}, How: join.Kind(j.how),
		LeftWhere: filters[0], RightWhere: filters[1], Plan: j.plan, MinRounds: j.minRounds, Compress: j.compress,
	}))
}

// check returns what is wrong with a job's output. inOrder is the table whose order a join has to keep, if any.
func (j *job) check(db *sql.DB, dir, inOrder string, result lockstep.Result) error {
	_, err := db.Exec(fmt.Sprintf("CREATE VIEW large AS FROM %s; CREATE VIEW small AS FROM %s; CREATE TABLE want AS %s;"+
		"CREATE TABLE got AS FROM want LIMIT 0; INSERT INTO got BY NAME FROM %s",
		duck.Table(filepath.Join(dir, "large")), duck.Table(filepath.Join(dir, "small")), j.unsorted(), duck.Table(filepath.Join(dir, "out"))))
	if err != nil {
		return err
	}
	descents := func(value string) string {
		return fmt.Sprintf("FROM got WHERE %s IS NOT NULL QUALIFY %[1]s < lag(%[1]s) OVER (ORDER BY rowid)", value)
	}
	wrong := map[string]string{"are too many": "FROM got EXCEPT ALL FROM want", "are missing": "FROM want EXCEPT ALL FROM got"}
	if j.then == sorts { // Of the ties at a limit, any will do.
		wanted, given := fmt.Sprintf("SELECT %s FROM (%s)", sortKey, j.sql()), fmt.Sprintf("SELECT %s FROM got", sortKey)
		wrong["are missing"], wrong["are past the limit"], wrong["are out of order"] = wanted+" EXCEPT ALL "+given, given+" EXCEPT ALL "+wanted, descents(sortKey)
	}
	names, _ := j.sides()
	for i := 0; i < len(names) && !j.isSQL; i++ {
		if names[i] == inOrder && (i == 0 || j.how != semi && j.how != anti) {
			wrong["are out of order"] = descents("id" + strings.Repeat("_1", i))
		}
		side, from := []string{"left", "right"}[i], j.operands()
		noted, _ := result.Notes["unmatched_rows"].(map[string]any)
		if noted[side] == nil && result.Notes["flags_lost"] != nil && result.Notes["build_side"] == side {
			continue
		}
		wrong["without a partner are miscounted on the "+side] = fmt.Sprintf("SELECT unnest(range(abs(count(*) - %.0f))) FROM %s ANTI JOIN %s USING (k)", noted[side], from[i], from[1-i])
	}
	for what, rows := range wrong {
		var n int
		if err := db.QueryRow("SELECT count(*) FROM (" + rows + ")").Scan(&n); err != nil {
			return err
		} else if n > 0 {
			return fmt.Errorf("%s: %d rows %s", wrongAnswer, n, what)
		}
	}
	return nil
}

// wrongAnswer begins the message that test/mutants looks for.
const wrongAnswer = "a wrong answer was committed"

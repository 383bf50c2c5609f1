// Package duck holds a join's output to DuckDB's answer.
//
// It reads local paths only. For a bucket of the tests' S3 server, give it the
// directory that the server keeps the bucket in.
package duck

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	_ "github.com/duckdb/duckdb-go/v2" // the driver
)

// ErrDiffers is wrapped by the error for an output that is not DuckDB's.
var ErrDiffers = errors.New("the output differs from DuckDB's")

// Join names two tables, each a directory of Parquet files or one file. Its other
// fields mean what the flags of lockstep join do.
type Join struct {
	Left, Right               string
	On                        []string
	How                       string
	LeftColumns, RightColumns []string
	PartitionBy               []string
	LeftWhere, RightWhere     string
}

// Flags returns those that say what the result is.
func (j Join) Flags() []string {
	flags := []string{"--on", strings.Join(j.On, ",")}
	for _, flag := range [][2]string{
		{"--how", j.How}, {"--left-columns", strings.Join(j.LeftColumns, ",")}, {"--right-columns", strings.Join(j.RightColumns, ",")},
		{"--left-where", j.LeftWhere}, {"--right-where", j.RightWhere}, {"--partition-by", strings.Join(j.PartitionBy, ",")},
	} {
		if flag[1] != "" {
			flags = append(flags, flag[:]...)
		}
	}
	return flags
}

// Query returns the join in SQL.
func (j Join) Query() string {
	var using, conditions []string
	for _, key := range j.On {
		left, right, paired := strings.Cut(key, "=")
		if !paired {
			right, using = left, append(using, identifier(left))
		}
		conditions = append(conditions, fmt.Sprintf("l.%s = r.%s", identifier(left), identifier(right)))
	}
	from := fmt.Sprintf("%s l %s JOIN %s r", Filtered(j.Left, j.LeftWhere), j.How, Filtered(j.Right, j.RightWhere))
	if len(using) == len(j.On) && j.LeftColumns == nil && j.RightColumns == nil {
		return fmt.Sprintf("SELECT * FROM %s USING (%s)", from, strings.Join(using, ", "))
	}
	return fmt.Sprintf("SELECT %s FROM %s ON %s", strings.Join(j.columns(using), ", "), from, strings.Join(conditions, " AND "))
}

// columns spells out what USING would do, since SQL cannot have it beside other conditions.
func (j Join) columns(using []string) (columns []string) {
	key := func(name string) string {
		expression := cmp.Or(map[string]string{"right": "r.#", "full": "coalesce(l.#, r.#)"}[j.How], "l.#")
		return strings.ReplaceAll(expression+" AS #", "#", name)
	}
	chosen := func(table string, names []string) {
		for _, name := range names {
			name = identifier(name)
			switch {
			case !slices.Contains(using, name):
				columns = append(columns, table+"."+name)
			case !slices.Contains(columns, key(name)):
				columns = append(columns, key(name))
			}
		}
	}
	allLeft, allRight := "l.*", "r.*"
	if len(using) > 0 {
		var keys []string
		for _, name := range using {
			keys = append(keys, key(name))
		}
		allLeft, allRight = "l.* REPLACE ("+strings.Join(keys, ", ")+")", "r.* EXCLUDE ("+strings.Join(using, ", ")+")"
	}
	rightNames := j.RightColumns
	if j.LeftColumns == nil {
		columns = append(columns, allLeft)
		rightNames = slices.DeleteFunc(slices.Clone(rightNames), func(name string) bool { return slices.Contains(using, identifier(name)) })
	}
	chosen("l", j.LeftColumns)
	if j.RightColumns == nil && j.How != "semi" && j.How != "anti" {
		columns = append(columns, allRight)
	}
	chosen("r", rightNames)
	return columns
}

func identifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// Table returns the SQL that reads a file, or a directory's *.parquet.
func Table(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, "*.parquet")
	}
	return fmt.Sprintf("read_parquet(%s, hive_partitioning = false)", Quote(path))
}

// Filtered is Table for the rows that pass a filter, if there is one. The list keeps
// DuckDB from skipping rows by statistics, which leave NaNs out.
func Filtered(path, where string) string {
	if where == "" {
		return Table(path)
	}
	return fmt.Sprintf("(FROM %s WHERE [%s][1])", Table(path), where)
}

// Quote returns s as a string in SQL.
func Quote(s string) string { return "'" + strings.ReplaceAll(s, "'", "''") + "'" }

// Exec runs statements in a fresh database, for making test data.
func Exec(statements ...string) error {
	return with(func(db *sql.DB) error {
		for _, statement := range statements {
			if _, err := db.Exec(statement); err != nil {
				return fmt.Errorf("%w, in: %s", err, statement)
			}
		}
		return nil
	})
}

// Value runs a query that returns one value.
func Value[T any](query string) (value T, err error) {
	err = with(func(db *sql.DB) error { return db.QueryRow(query).Scan(&value) })
	return value, err
}

// Output returns the query that reads the join's output. It gives partition columns the types and places that they have in the join.
func (j Join) Output(out string) (string, error) {
	if len(j.PartitionBy) == 0 {
		return "SELECT * FROM " + Table(out), nil
	}
	path, inPath := out, []string{}
	for _, name := range j.PartitionBy {
		path, inPath = path+"/"+name+"=*", append(inPath, Quote(name))
	}
	return Value[string](fmt.Sprintf(`SELECT 'SELECT ' || string_agg('"' || column_name || '"', ', ') || ' FROM read_parquet(' || %s || ', hive_types = {' ||
		string_agg('"' || column_name || '": ' || column_type, ', ') FILTER (column_name IN (%s)) || '})' FROM (DESCRIBE FROM (%s))`,
		Quote(Quote(path+"/*.parquet")), strings.Join(inPath, ", "), j.Query()))
}

// Compare checks that out has the join's column types and exactly its rows,
// each as often. It holds the rows in memory: for a large job, use Digest.
func (j Join) Compare(out string) error {
	got, err := j.Output(out)
	if err != nil {
		return err
	}
	return Compare(j.Query(), got)
}

// Compare is Join.Compare for two queries.
func Compare(want, got string) error {
	return with(func(db *sql.DB) error {
		wantTypes, err := types(db, want)
		if err != nil {
			return err
		}
		gotTypes, err := types(db, got)
		if err != nil {
			return err
		}
		if !slices.Equal(gotTypes, wantTypes) {
			return fmt.Errorf("%w: its types are %v, not %v", ErrDiffers, gotTypes, wantTypes)
		}
		var missing, extra int64
		err = db.QueryRow(fmt.Sprintf(`SELECT
			(SELECT count(*) FROM (FROM (%[1]s) EXCEPT ALL (%[2]s))),
			(SELECT count(*) FROM ((%[2]s) EXCEPT ALL FROM (%[1]s)))`, want, got)).Scan(&missing, &extra)
		if err == nil && missing+extra > 0 {
			err = fmt.Errorf("%w: %d rows are missing, and %d should not be there", ErrDiffers, missing, extra)
		}
		return err
	})
}

// A Digest stands for column types and a multiset of rows. Compare two with ==.
type Digest struct {
	Types string
	Rows  int64
	Sum   string // of DuckDB's 64-bit hash of each whole row, in 128 bits
}

// Digest returns the digest of DuckDB's own answer.
func (j Join) Digest() (Digest, error) { return digest(j.Query()) }

// DigestOfOutput returns the digest of what is meant to be the join's output.
func (j Join) DigestOfOutput(out string) (Digest, error) {
	query, err := j.Output(out)
	if err != nil {
		return Digest{}, err
	}
	return digest(query)
}

// DigestOf returns the digest of the table at a path.
func DigestOf(out string) (Digest, error) { return digest("SELECT * FROM " + Table(out)) }

// DigestInOrder returns the digest of a query's rows, each with its number.
func DigestInOrder(query string) (Digest, error) {
	return digest("SELECT *, row_number() OVER () FROM (" + query + ")")
}

func digest(query string) (d Digest, err error) {
	err = with(func(db *sql.DB) error {
		columns, err := types(db, query)
		if err != nil {
			return err
		}
		d.Types = strings.Join(columns, ", ")
		// DuckDB combines the columns' hashes with little mixing. Without the
		// outer hash, two rows could swap a value and leave the sum as it was.
		return db.QueryRow(fmt.Sprintf("SELECT count(*), coalesce(sum(hash(hash(*COLUMNS(*)))), 0)::VARCHAR FROM (%s)", query)).Scan(&d.Rows, &d.Sum)
	})
	return d, err
}

func types(db *sql.DB, query string) ([]string, error) {
	rows, err := db.Query("SELECT column_type FROM (DESCRIBE " + query + ")")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var all []string
	for rows.Next() {
		var name string
		if err := rows.Scan(&name); err != nil {
			return nil, err
		}
		// The full join of UBIGINT and signed keys. Parquet has no such type, and this one holds their values.
		all = append(all, strings.Replace(name, "HUGEINT", "DECIMAL(20,0)", 1))
	}
	return all, rows.Err()
}

// databases has a token for each database that is open, since each has eight threads.
var databases = make(chan struct{}, mostDatabases)

const mostDatabases = 5

// with opens a database that leaves cores and memory for the system under test.
func with(use func(*sql.DB) error) error {
	databases <- struct{}{}
	defer func() { <-databases }()
	spill, err := os.MkdirTemp("", "duck")
	if err != nil {
		return err
	}
	defer os.RemoveAll(spill)
	db, err := sql.Open("duckdb", "?threads=8&memory_limit=6GB&autoinstall_known_extensions=false&temp_directory="+spill)
	if err != nil {
		return err
	}
	defer db.Close()
	db.SetMaxOpenConns(1)
	return use(db)
}

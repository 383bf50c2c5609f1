package queries

import (
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"lockstep/test/duck"
)

// ErrFails is wrapped by the error for a query that DuckDB itself fails on.
var ErrFails = errors.New("the query fails in DuckDB")

// Describe returns the names and the types of a query's columns. The names are those that a file of them would have.
func Describe(db *sql.DB, query string) (names, types []string, err error) {
	rows, err := fetch(db, "SELECT column_name, column_type FROM (DESCRIBE FROM (\n"+query+"\n))")
	for _, row := range rows {
		names, types = append(names, row[0].(string)), append(types, strings.ReplaceAll(row[1].(string), `"`, ""))
	}
	return names, types, err
}

// Compare checks that another query, such as one that reads an output, gives the rows of q, and in their order if they have one.
// Floats may differ by rounding. A difference wraps duck.ErrDiffers.
func (q Query) Compare(db *sql.DB, other string) error {
	want, err := q.rows(db, q.Text)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFails, err)
	}
	got, err := q.rows(db, other)
	if err != nil {
		return err
	}
	if len(got) != len(want) {
		return fmt.Errorf("%w: it has %d rows, not %d", duck.ErrDiffers, len(got), len(want))
	}
	for i := range want {
		if !slices.EqualFunc(got[i], want[i], alike) {
			return fmt.Errorf("%w: row %d of %d is %v, not %v", duck.ErrDiffers, i+1, len(want), got[i], want[i])
		}
	}
	return nil
}

// rows returns those of a query as floats and strings, sorted unless q has an order.
func (q Query) rows(db *sql.DB, query string) ([][]any, error) {
	_, types, err := Describe(db, query)
	if err != nil {
		return nil, err
	}
	var values, exact, rounded, unrounded []string
	for i, t := range types {
		if c := fmt.Sprint("#", i+1); t == "FLOAT" || t == "DOUBLE" {
			values, rounded, unrounded = append(values, c+"::DOUBLE"), append(rounded, "round("+c+"::DOUBLE, 6)"), append(unrounded, c)
		} else {
			values, exact = append(values, c+"::VARCHAR"), append(exact, c+"::VARCHAR")
		}
	}
	query = "SELECT " + strings.Join(values, ", ") + " FROM (\n" + query + "\n)"
	if !q.Ordered {
		query += " ORDER BY " + strings.Join(slices.Concat(exact, rounded, unrounded), ", ")
	}
	return fetch(db, query)
}

func alike(a, b any) bool {
	x, isFloat := a.(float64)
	y, both := b.(float64)
	return a == b || isFloat && both && (math.IsNaN(x) && math.IsNaN(y) || math.Abs(x-y) <= 1e-9*max(1, min(math.Abs(x), math.Abs(y))) && !math.IsInf(x, 0))
}

func fetch(db *sql.DB, query string) (all [][]any, err error) {
	rows, err := db.Query(query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	for err == nil && rows.Next() {
		row, places := make([]any, len(names)), make([]any, len(names))
		for i := range row {
			places[i] = &row[i]
		}
		all, err = append(all, row), rows.Scan(places...)
	}
	return all, errors.Join(err, rows.Err())
}

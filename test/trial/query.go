package trial

import (
	"fmt"

	"lockstep/test/duck"
)

// Queried returns the same tables for `lockstep sql`. The query's ORDER BY must leave no ties, since the order is judged too.
func (d *Data) Queried(query string) (_ *Data, err error) {
	other := *d
	other.query = query
	other.Want, err = duck.DigestInOrder(fmt.Sprintf("WITH variants AS (FROM %s), samples AS (FROM %s) FROM (%s)", duck.Table(d.join().Left), duck.Table(d.join().Right), query))
	return &other, err
}

func (d *Data) digestOfOutput(out string) (duck.Digest, error) {
	if d.query != "" {
		return duck.DigestInOrder("FROM " + duck.Table(out))
	}
	return d.join().DigestOfOutput(out)
}

package join

import (
	"fmt"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/plan"
)

func TestEachRankIsToldOfTheFirstFileThatItShouldFetchWhole(t *testing.T) {
	listed := func(name string, files int, mib int64) *listing.Listing {
		l := new(listing.Listing)
		for i := range files {
			l.Files = append(l.Files, listing.File{URL: fmt.Sprint(name, i), Size: mib * plan.MiB})
		}
		return l
	}
	large := listed("s3://l", 9, 40)
	for name, c := range map[string]struct {
		left, right *listing.Listing
		args, want  string
	}{
		"a file each":             {large, listed("s3://r", 3, 40), `{}`, "r0 r1 r2"},
		"the smaller on the left": {listed("s3://l", 6, 20), listed("s3://r", 9, 40), `{}`, "l0 l2 l4"},
		"files that ranks share":  {large, listed("s3://r", 4, 40), `{}`, "r0  r3"},
		"small files":             {large, listed("s3://r", 3, 1), `{}`, "l0 l3 l6"},
		"several rounds":          {listed("s3://l", 90, 40), listed("s3://r", 3, 1), `{}`, ""},
		"directories":             {listed("/l", 9, 40), listed("/r", 3, 40), `{}`, ""},
		"a filter":                {large, large, `{"left_where": "a = 1"}`, ""},
		"some columns":            {large, large, `{"right_columns": []}`, ""},
		"only keys":               {large, large, `{"how": "semi"}`, ""},
	} {
		var got []string
		for _, o := range Ahead(&lockstep.Saved{Args: []byte(c.args), Ranks: 3, Listing: []*listing.Listing{c.left, c.right}}) {
			got = append(got, strings.TrimPrefix(o.Key, "s3://"))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("with %s they are told of %q", name, got)
		}
	}
}

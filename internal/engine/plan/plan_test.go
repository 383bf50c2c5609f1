package plan

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func scan(table int) Source    { return Source{Scan: &Scan{Table: table, Fields: []int{0, 1}}} }
func load(set SetID) Source    { return Source{Load: &Load{Set: set}} }
func unmatched(s SetID) Source { return Source{Load: &Load{Set: s, Only: Unpaired{Unmatched: true}}} }
func fill(set SetID) Sink      { return Sink{Fill: &Fill{set}} }
func lookup(set SetID) Operator {
	return Operator{Lookup: &Lookup{Set: set, Key: []int{0}, Pairs: true}}
}

func spilling(set, later SetID) Operator { return Operator{Lookup: &Lookup{Set: set, Later: &later}} }

var write = Sink{Write: &Write{}}

func query(stages ...Stage) *Query {
	return &Query{Tables: []Table{{URL: "a", Rows: 100}, {URL: "b", Rows: 10}, {URL: "c", Rows: 1}}, Sets: []Set{{Buckets: 16}, {Buckets: 32}}, Stages: stages}
}

func TestAStageNeedsThoseThatFillOrMatchItsSets(t *testing.T) {
	for name, c := range map[string]struct {
		*Query
		want string
	}{
		"a lookup":  {query(Stage{scan(1), nil, fill(0)}, Stage{scan(0), []Operator{lookup(0)}, write}), "[[] [0]]"},
		"a shuffle": {query(Stage{scan(1), nil, fill(0)}, Stage{scan(0), nil, fill(1)}, Stage{load(1), []Operator{lookup(0)}, write}), "[[] [] [0 1]]"},
		"a chain":   {query(Stage{scan(1), nil, fill(0)}, Stage{scan(2), nil, fill(1)}, Stage{scan(0), []Operator{lookup(1), lookup(0), lookup(1)}, write}), "[[] [] [0 1]]"},
		"a union":   {query(Stage{scan(1), nil, fill(0)}, Stage{scan(2), nil, fill(0)}, Stage{load(0), nil, write}), "[[] [] [0 1]]"},
		"a full join that spills": {query(Stage{scan(1), nil, fill(0)}, Stage{scan(0), []Operator{spilling(0, 1)}, write},
			Stage{load(1), []Operator{lookup(0)}, write}, Stage{unmatched(0), nil, write}), "[[] [0] [0 1] [0 1 2]]"},
		"a full join": {query(Stage{scan(1), nil, fill(0)}, Stage{scan(0), []Operator{lookup(0)}, write},
			Stage{unmatched(0), []Operator{{Project: &Project{[]int{Null, 1}}}}, write}), "[[] [0] [0 1]]"},
	} {
		var logged *Query
		if data, err := json.Marshal(c.Query); err != nil || json.Unmarshal(data, &logged) != nil || !reflect.DeepEqual(logged, c.Query) {
			t.Errorf("%s comes back from JSON as %+v: %v", name, logged, err)
		}
		if needs, err := c.Needs(); err != nil || fmt.Sprint(needs) != c.want {
			t.Errorf("%s needs %v, not %s: %v", name, needs, c.want, err)
		}
	}
}

func TestAPlanThatWouldReadAnUnfinishedSetIsAnError(t *testing.T) {
	build, probe := Stage{scan(1), nil, fill(0)}, Stage{scan(0), []Operator{lookup(0)}, write}
	for want, q := range map[string]*Query{
		"stage 0 reads set 0":    query(probe, build),
		"stage 0 reads set 1":    query(Stage{load(1), nil, fill(1)}),
		"stage 0 reads set 7":    query(Stage{load(7), nil, write}),
		"stage 0 fills set -1":   query(Stage{scan(0), nil, fill(-1)}),
		"stage 2 fills set 0":    query(build, probe, build),
		"stage 1 fills set 0":    query(build, Stage{scan(0), []Operator{spilling(0, 0)}, write}),
		"stage 2 looks up set 0": query(build, Stage{unmatched(0), nil, write}, probe),
		"stage 1 looks up set 0": query(build, Stage{unmatched(0), []Operator{lookup(0)}, write}),
	} {
		if _, err := q.Needs(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestASourcesUnitsAreRowsOrSlices(t *testing.T) {
	if q := query(); q.Units(scan(1)) != 10 || q.Units(load(1)) != 32*Slices {
		t.Errorf("got %d rows and %d slices", q.Units(scan(1)), q.Units(load(1)))
	}
}

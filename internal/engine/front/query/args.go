package query

import (
	"strings"

	"lockstep/internal/engine/planner"
	"lockstep/internal/exactjson"
	"lockstep/store"
)

// Args says what to compute. The fields after ForArrow are as in join.Args.
type Args struct {
	SQL string `json:"sql"`
	// Tables are by their names in the query.
	Tables map[string]Table `json:"tables"`
	// ForArrow converts dates in Spark's LEGACY calendar, which are otherwise copied. The Python package sets it for an Answer.
	ForArrow bool `json:"for_arrow,omitempty"`

	PartitionBy   []string            `json:"partition_by,omitempty"`
	Into          string              `json:"into,omitempty"`
	Plan          planner.PlanKind    `json:"plan,omitempty"`
	Codec         string              `json:"codec,omitempty"`
	PlainEncoding bool                `json:"plain_encoding,omitempty"`
	AnyOrder      bool                `json:"any_order,omitempty"`
	MinRounds     int                 `json:"min_rounds,omitempty"`
	Compress      planner.Compression `json:"compress,omitempty"`
}

// A Table has a URL or a List, which are like Left and LeftList in join.Args.
type Table struct {
	URL  string   `json:"url,omitempty"`
	List []string `json:"list,omitempty"`
}

// Encode returns the Args of a job of query.Program. They are the same whether a default is named or left out.
func (a Args) Encode() []byte {
	tables := map[string]Table{}
	for name, t := range a.Tables {
		tables[name] = Table{store.AbsoluteGlob(t.URL), t.List} // Workers start in another directory.
	}
	a.SQL, a.Tables = strings.TrimRight(strings.TrimPrefix(a.SQL, "\uFEFF"), " \t\r\n"), tables
	a.Plan, a.Codec, a.Compress = unless(a.Plan, planner.PlanAuto), unless(a.Codec, planner.CodecAuto), unless(a.Compress, planner.CompressAuto)
	encoded, _ := exactjson.Marshal(a) // It has only strings, numbers and flags.
	return encoded
}

func unless[T ~string](given, byDefault T) T {
	if given == byDefault {
		return ""
	}
	return given
}

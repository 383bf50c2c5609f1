package spec

// Args is the job's argument, as JSON.
type Args struct {
	// Left and Right are each a directory of Parquet files, one file, an s3://
	// prefix or a glob. Workers need absolute paths, which join.Run makes of these two.
	Left  string `json:"left"`
	Right string `json:"right"`
	// LeftList and RightList name a table's files one by one, in place of Left
	// and Right. Each entry is a URL, and then a tab and name=value for each
	// partition column. The first entry may declare the columns: see docs/tables.md.
	LeftList  []string `json:"left_list,omitempty"`
	RightList []string `json:"right_list,omitempty"`
	// On names the keys. Each is a column of both tables, which the output has
	// once, or LEFT=RIGHT, and then it has both.
	On []string `json:"on"`
	// How is the kind of join.
	How Kind `json:"how,omitempty"`
	// LeftColumns and RightColumns, unless nil, are the only columns that a table
	// gives to the output, in that order. A key need not be among them.
	LeftColumns  []string `json:"left_columns,omitzero"`
	RightColumns []string `json:"right_columns,omitzero"`
	// LeftWhere and RightWhere are SQL expressions. Only the rows for which they are true take part.
	LeftWhere  string `json:"left_where,omitempty"`
	RightWhere string `json:"right_where,omitempty"`
	// PartitionBy names columns of the output that become directories, name=value, in place of columns of its files.
	PartitionBy []string `json:"partition_by,omitempty"`
	// Plan says how the rows of the two tables meet.
	Plan PlanKind `json:"plan,omitempty"`
	// Codec compresses the output. Empty means the writer's default.
	Codec string `json:"codec,omitempty"`
	// PlainEncoding keeps dictionaries and delta coding out of the output, for readers
	// that lack them. The output is larger.
	PlainEncoding bool `json:"plain_encoding,omitempty"`
	// MinRounds is the least number of probe rounds, if there are rows enough.
	// Left at zero, rounds are some seconds each, so that a death costs little.
	MinRounds int `json:"min_rounds,omitempty"`
	// Compress says whether rows are compressed between workers.
	Compress Compression `json:"compress,omitempty"`
}

// PlanKind is a way to bring matching rows together. Both send the smaller table's
// rows to the ranks that own their keys.
type PlanKind string

// The zero PlanKind means PlanAuto, which chooses from the footers and a sample.
const (
	PlanAuto PlanKind = "auto"
	// PlanShuffle sends the larger table's rows to those ranks too.
	PlanShuffle PlanKind = "shuffle"
	// PlanLookup leaves them where they are read, and asks for their partners.
	PlanLookup PlanKind = "lookup"
)

// Compression is a choice of whether to compress the shuffle.
type Compression string

// The zero Compression means CompressAuto, which decides by the link rate.
const (
	CompressAuto Compression = "auto"
	CompressOn   Compression = "on"
	CompressOff  Compression = "off"
)

// Where returns the filter of LeftTable or RightTable.
func (a *Args) Where(which int) string { return [2]string{a.LeftWhere, a.RightWhere}[which] }

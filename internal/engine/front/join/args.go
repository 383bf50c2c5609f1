package join

import "lockstep/internal/engine/planner"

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
	// once, or LEFT=RIGHT, and then it has both. What names no columns is read as SQL:
	// an expression that both tables can compute, or one for each with = between them.
	On []string `json:"on"`
	// How is the kind of join.
	How Kind `json:"how,omitempty"`
	// Expect and MinMatched fail the job before its commit: if the tables are not related so, or if a smaller part of
	// the left rows, from 0 to 1, has a partner. They catch a catalogue with a key twice, and chr1 against 1. They are off
	// because only the user knows what is wrong. Set them for a job that nobody watches. See journal/guards.md.
	Expect     Expectation `json:"expect,omitempty"`
	MinMatched float64     `json:"min_matched,omitempty"`
	// LeftColumns and RightColumns, unless nil, are the only columns that a table
	// gives to the output, in that order. A key need not be among them.
	LeftColumns  []string `json:"left_columns,omitzero"`
	RightColumns []string `json:"right_columns,omitzero"`
	// LeftWhere and RightWhere are SQL expressions. Only the rows for which they are true take part.
	LeftWhere  string `json:"left_where,omitempty"`
	RightWhere string `json:"right_where,omitempty"`
	// PartitionBy names columns of the output that become directories, name=value, in place of columns of its files.
	// One job then does what took one for each value; what readers gain was not measured. It is off because a table in no
	// order takes 1.31 to 1.41 times as long (a sorted one, 0.89 to 1.02). Set it if readers select by those columns. See
	// journal/partitioned-output.md.
	PartitionBy []string `json:"partition_by,omitempty"`
	// Into, unless empty, describes a Delta or an Iceberg table, whose columns, types and partitions the files are to have.
	// The Python package sets it, and commits the files. See journal/commit-to-tables.md.
	Into string `json:"into,omitempty"`
	// Plan says how the rows of the two tables meet.
	Plan planner.PlanKind `json:"plan,omitempty"`
	// Codec compresses the output: snappy, zstd or none. Empty means CodecAuto.
	// With zstd the output is about a fifth smaller, for a little more CPU, or a third more if it has prose. Name zstd if the
	// output's size matters most, and snappy for a reader that lacks zstd or CPU. No gain was measured for none. See journal/output-codec.md.
	Codec string `json:"codec,omitempty"`
	// PlainEncoding keeps dictionaries and delta coding out of the output, for readers
	// that lack them. The output is larger.
	// It gains only such readers, and is off because the upload is the main job's longest step: the output was 12% larger
	// (journal/other-readers.md), before the default's own grew by 6%
	// (journal/bugs/fastparquet-misreads-the-default-output.md). Turn it on if a reader fails on the default.
	PlainEncoding bool `json:"plain_encoding,omitempty"`
	// AnyOrder lets a lookup put the rows with one partner side by side, within a row group, unless the table looks sorted.
	// The output of `nightly` is then 14% smaller. It is off because a table may have an order that no sample shows, and its
	// readers may rely on that. Turn it on if they do not, and keys repeat. See journal/partner-dictionaries.md.
	AnyOrder bool `json:"any_order,omitempty"`
	// MinRounds is the least number of probe rounds, if there are rows enough.
	// Left at zero, rounds are some seconds each, so that a death costs little.
	// With one death, a join took 6.5 to 7.9 s in 4 rounds and 7.8 to 9.4 s in one. It is off because a clean run pays for
	// that: 5.7 to 7.0 s against 4.8 to 6.2. Set it where deaths are common. See journal/join-rounds.md, whose figures are
	// from before ranks could leave rows to others.
	MinRounds int `json:"min_rounds,omitempty"`
	// Compress says whether rows are compressed between workers.
	Compress planner.Compression `json:"compress,omitempty"`
}

// An Expectation says how many partners a row may have. The zero value allows any number.
type Expectation string

// ManyToOne allows a left row one partner at most.
const ManyToOne Expectation = "many-to-one"

// Where returns the filter of left or right.
func (a *Args) Where(which int) string { return [2]string{a.LeftWhere, a.RightWhere}[which] }

// Package plan describes a query as plain data: the stages that run it, and the sets of
// buckets that pass between them. A plan names no rank, so it holds for any number of workers.
// Its names need not be UTF-8, so it is logged with package exactjson.
package plan

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/skew"
)

// A Query is what the rounds of one step are to compute: see package flow. Within a Task's Epoch, a stage or a set keeps its number and its meaning.
type Query struct {
	// Seed varies the hash of keys, and so their buckets.
	Seed   uint64
	Tables []Table
	Sets   []Set
	// Stages are in an order in which each needs only those before it.
	Stages []Stage
}

// A Table is an input. Its rows are numbered from 0, file after file.
type Table struct {
	URL  string
	Rows int64
	// Estimated says that Rows counts the positions of text. A morsel then has more or fewer rows than positions, and may have none.
	Estimated bool `json:",omitempty"`
	// RowBytes estimates the memory for what is read of a row.
	RowBytes float64
	// Schema is the whole table's, with NULL allowed in the fields that the query pads.
	Schema []byte
	// Own is its table.Table.Own, which filters go by.
	Own []byte `json:",omitempty"`
	// Declared is its listing.Source.Declared, by which its columns are found in its files.
	Declared string `json:",omitempty"`
	// Skips says that its scan's filters have left out some row groups.
	Skips bool `json:",omitempty"`
	// Admitted says that none of its rows is refused for its size.
	Admitted bool `json:",omitempty"`
}

// A Set is rows that are divided into buckets by the hash of a key. It never changes once it is filled.
// A bucket takes each morsel's rows once, whoever sends them, and keeps them in the order of stages and
// morsels. So any rank that has it gives the same answers, and a morsel that fills a set is never cut anew.
type Set struct {
	// Name is the set's own in the whole job. A worker keeps a set from one epoch to the next if that has it too.
	Name int `json:",omitempty"`
	// Schema is that of the rows that fill it. Against has only the key's fields of the rows that are looked up in it, in the key's order.
	Schema, Against []byte `json:",omitempty"`
	// Key is the fields, of the rows that fill the set, whose hash decides a row's bucket.
	Key     []int
	Buckets int
	// Saved says that all buckets go to the store. Otherwise a lost one is made again.
	Saved bool
	// Broadcast, if not nil, says that it has no buckets: every rank reads all of its rows.
	Broadcast *Broadcast `json:",omitempty"`
	// Scale, if not zero, says that the set has no Key and is only loaded. A row's last field is then its place, a uint64
	// that is never NULL. The place times Scale, modulo 2^64, stands for the hash. So buckets in order have places in order.
	Scale uint64 `json:",omitempty"`

	// Side and Grids spread the heavy keys: see package skew. A set of the probe side goes by the Grids of the one in which its rows are looked up.
	Side  skew.Side `json:",omitempty"`
	Grids []byte    `json:",omitempty"`
	// KeepsNull says that it also has the rows whose key is NULL, which match nothing.
	KeepsNull bool `json:",omitempty"`
	// Combines says that a morsel gives it one row for each key, with a count of the rows that this stands for. A broadcast then keeps only its keys.
	Combines bool `json:",omitempty"`
	// Held is the fields that a saved set keeps of each row, and so those that a Lookup or a Load gets from it.
	Held []int `json:",omitempty"`
	// Codes say how each leaf of those is packed, if there are any. What is saved cannot be read without them.
	Codes []columnar.Code `json:",omitempty"`
	// Rows and RowBytes are estimates, of all its rows and of one in memory.
	Rows, RowBytes float64
}

// A Broadcast is all rows of a small table, after some operators that ask no other rank.
type Broadcast struct {
	Scan      Scan
	Pieces    []Piece    `json:",omitempty"`
	Operators []Operator `json:",omitempty"`
}

// A SetID is an index into Query.Sets.
type SetID int

// A Stage takes morsels from a source, passes them through operators, and gives the result to a sink.
// Only one that scans and does not fill may ask other ranks. One that loads an unsaved set begins with a lookup in the rank's own buckets.
type Stage struct {
	Source    Source
	Operators []Operator
	Sink      Sink
}

// A Source has exactly one of its fields set. A morsel is a range of its units: rows of a table, or buckets of a set.
type Source struct {
	Scan *Scan `json:",omitempty"`
	Load *Load `json:",omitempty"`
}

// Scan reads some fields of a table's rows that pass a filter.
type Scan struct {
	Table  int    // an index into Query.Tables
	Fields []int  // in order, and with those that the filter reads
	Where  string `json:",omitempty"`
	// Filter is a condition whose columns are places in Fields.
	Filter *expr.Expr `json:",omitempty"`
	// Members has paths, each a place in Fields and then members of structs. Of a field that begins a path, only those members are ever read.
	Members [][]int `json:",omitempty"`
}

// Load reads a set's rows.
type Load struct {
	Set SetID
	// Only, if not zero, picks rows by whether any lookup has matched them. This is how
	// a right or a full join gets the build rows that have no partner.
	Only Unpaired `json:",omitzero"`
}

// A Sink has exactly one of its fields set.
type Sink struct {
	Fill  *Fill  `json:",omitempty"`
	Write *Write `json:",omitempty"`
	Spool *Spool `json:",omitempty"`
}

// Spool writes rows to the store for a later step, which scans them as a table. They are removed with the job's checkpoints.
type Spool struct {
	// Parts, if above 1, divides the rows so that each part can be scanned by itself. A row's part is place.BucketOf its hash.
	Parts int `json:",omitempty"`
	// Key, Against and Scale are as in a Set, and give that hash with Seed. A row whose key is NULL may be in any part.
	Key         []int  `json:",omitempty"`
	Against     []byte `json:",omitempty"`
	Scale, Seed uint64 `json:",omitempty"`
	// Codec is Snappy if it is empty.
	Codec parquet.Codec `json:",omitempty"`
	// Ordered is as in a Write.
	Ordered bool `json:",omitempty"`
}

// Fill sends each row to its bucket of a set.
type Fill struct{ Set SetID }

// Write makes the job's output. Several stages may write, with one schema.
type Write struct {
	PartitionBy []string `json:",omitempty"`
	// Into, unless empty, describes a table to fit.New. PartitionBy then has its fit.Directories.
	Into string `json:",omitempty"`
	// MaySort says that the planner would answer Result.Scattered.
	MaySort bool `json:",omitempty"`
	// Ordered says that the files in order of name have the rows in the source's order.
	Ordered bool `json:",omitempty"`
	// Regroup lets a lookup put the rows with one partner together, which takes fewer bytes. It excludes Ordered.
	Regroup bool `json:",omitempty"`
	Codec   parquet.Codec
	// Plain and Metadata are as in parquet.WriteOptions. So are Unique and Repeated, which name fields by their numbers.
	Plain    bool              `json:",omitempty"`
	Unique   []int             `json:",omitempty"`
	Repeated []int             `json:",omitempty"`
	Metadata map[string]string `json:",omitempty"`
	// Unrounded has the leaves in which a NULL fails the job.
	Unrounded []Unrounded `json:",omitempty"`
}

// Unrounded is a annotation.Unrounded.
type Unrounded struct {
	Leaf  int
	Level uint8
}

// Unpaired says which rows of one table go to the output by themselves: those that have a
// partner, as in a semi join, or those that have none.
type Unpaired struct{ Matched, Unmatched bool }

// Any reports whether there are such rows.
func (u Unpaired) Any() bool { return u.Matched || u.Unmatched }

// Include reports whether a row is one of them.
func (u Unpaired) Include(matched bool) bool { return matched && u.Matched || !matched && u.Unmatched }

// Package plan describes a query as plain data: the stages that run it, and the sets of
// buckets that pass between them. A plan names no rank, so it holds for any number of workers.
// Its names need not be UTF-8, so it is logged with package exactjson.
package plan

import (
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/skew"
)

// A Query is what the rounds are to compute. Within a Task's Epoch, a stage or a set keeps its number and its meaning.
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
	// RowBytes estimates the memory for what is read of a row.
	RowBytes float64
	// Schema is the whole table's, with NULL allowed in the fields that the query pads.
	Schema []byte
	// Own is its table.Table.Own, which filters go by.
	Own []byte `json:",omitempty"`
}

// A Set is rows that are divided into buckets by the hash of a key. It never changes once it is filled.
// A bucket takes each morsel's rows once, whoever sends them, and keeps them in the order of stages and
// morsels. So any rank that has it gives the same answers, and a morsel that fills a set is never cut anew.
type Set struct {
	// Key is the fields, of the rows that fill the set, whose hash decides a row's bucket.
	Key     []int
	Buckets int
	// Saved says that all buckets go to the store. Otherwise a lost one is made again.
	Saved bool

	// Side and Grids spread the heavy keys: see package skew. A set of the probe side goes by the Grids of the one in which its rows are looked up.
	Side  skew.Side `json:",omitempty"`
	Grids []byte    `json:",omitempty"`
	// KeepsNull says that it also has the rows whose key is NULL, which match nothing.
	KeepsNull bool `json:",omitempty"`
	// Combines says that a morsel gives it one row for each key, with a count of the rows that this stands for.
	Combines bool `json:",omitempty"`
	// Held is the fields that a saved set keeps of each row, and so those that a Lookup or a Load gets from it.
	Held []int `json:",omitempty"`
	// Rows and RowBytes are estimates, of all its rows and of one in memory.
	Rows, RowBytes float64
}

// A SetID is an index into Query.Sets.
type SetID int

// A Stage takes morsels from a source, passes them through operators, and gives the result to a sink.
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
}

// Load reads a set's rows.
type Load struct {
	Set SetID
	// Only, if not zero, picks rows by whether any lookup has matched them. This is how
	// a right or a full join gets the build rows that have no partner.
	Only Unpaired `json:",omitzero"`
}

// An Operator has exactly one of its fields set, besides Schema.
type Operator struct {
	// Schema is that of the rows that it gives, as columnar.ParseSchema reads it.
	Schema  []byte
	Project *Project `json:",omitempty"`
	Lookup  *Lookup  `json:",omitempty"`
}

// Project gives some fields of each row, with the types of the operator's Schema. Null stands for a field that is always NULL.
// A type may change only as columnar.Common changes it.
type Project struct{ Fields []int }

// Null is in Project.Fields where an outer join pads a row.
const Null = -1

// Lookup finds each row's partners in a set. It gives the row's fields, followed by the partner's if it gives pairs.
type Lookup struct {
	Set SetID
	Key []int
	// Pairs says that a row is given with each of its partners, and Alone which rows are given without one.
	Pairs bool
	Alone Unpaired `json:",omitzero"`
}

// A Sink has exactly one of its fields set.
type Sink struct {
	Fill  *Fill  `json:",omitempty"`
	Write *Write `json:",omitempty"`
}

// Fill sends each row to its bucket of a set.
type Fill struct{ Set SetID }

// Write makes the job's output. Several stages may write, with one schema.
type Write struct {
	PartitionBy []string `json:",omitempty"`
	// Ordered says that the files in order of name have the rows in the source's order.
	Ordered bool `json:",omitempty"`
	// Regroup lets a lookup put the rows with one partner together, which takes fewer bytes. It excludes Ordered.
	Regroup bool `json:",omitempty"`
	Codec   parquet.Codec
	// Plain and Metadata are as in parquet.WriteOptions. Unique has the fields whose strings are written plain, in every file.
	Plain    bool              `json:",omitempty"`
	Unique   []int             `json:",omitempty"`
	Metadata map[string]string `json:",omitempty"`
}

// Unpaired says which rows of one table go to the output by themselves: those that have a
// partner, as in a semi join, or those that have none.
type Unpaired struct{ Matched, Unmatched bool }

// Any reports whether there are such rows.
func (u Unpaired) Any() bool { return u.Matched || u.Unmatched }

// Include reports whether a row is one of them.
func (u Unpaired) Include(matched bool) bool { return matched && u.Matched || !matched && u.Unmatched }

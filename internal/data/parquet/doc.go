// Package parquet reads Parquet files from a store into columnar batches, and
// writes batches as Parquet files. It decodes and encodes the pages itself, and
// takes only the format's structures from parquet-go.
//
//	Open, File.Read   a range of a file's rows -> batches
//	Union, File.View  the same, in the schema of a table of files that differ
//	File.WriteRecuts  a large chunk -> small parts that are read in its place
//	Writer            batches -> a file
//
// A Reader's fetcher gets the bytes, a pageStream cuts one column's into pages, and
// a columnReader decodes those. If the pages of all columns do not fit, it goes on in slabs. A Writer has a RowGroupWriter for each goroutine,
// and that has a columnWriter for each column.
//
// Files and Views may be shared by goroutines. Everything else is for one
// goroutine at a time, unless its comment says otherwise.
package parquet

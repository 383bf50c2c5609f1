// Package columnar holds rows in memory, and turns them into bytes for another
// rank and back, without looking at what they mean and without allocating for
// each row. It knows no files: package parquet reads and writes those.
//
// A Schema is a Parquet schema as a file stated it. A Batch holds rows as one
// Column for each leaf of the schema, with Parquet's own definition and
// repetition levels, so nested values need no code of their own.
//
//	Scatter            batches -> one frame of rows for each destination
//	Batch.AppendFrame  frames of rows -> a batch
//	RowPacker          batches -> packed batches, in which a row is one value, by a Layout of learnt Codes
//	RowStore           either -> rows to be fetched at random
//	Picker             those that are wanted again and again -> dictionary vectors
//	Column.Gather      chosen rows of one batch -> another
//	Unite, Conversion  batches of files that differ -> batches of one table
//
// A frame of rows is only bytes to the messaging layer, which carries it as the
// payload of a frame of its own.
//
// Column's methods that deal in slots and levels are for decoders and encoders.
// They change values and levels separately, and leave it to the caller to make
// the two agree.
//
// Schemas may be shared by goroutines, and so may a Batch that none of them
// changes. Everything else is for one goroutine at a time.
package columnar

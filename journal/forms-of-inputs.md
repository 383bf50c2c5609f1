# Old lists, shredded variants, new encodings and markers

## One form of a list

Parquet has three ways to write a list: a repeated field alone (protobuf), a list group around a repeated element (Avro, Thrift), and the standard three levels. Early writers also mark a map in another way.
A table with two forms was refused, "repeated STRUCT in one and repeated STRUCT in the other", and the first form could not be padded by an outer join.

Uniting and converting could each have learnt every pair of forms. But all forms have the same levels in their pages, so `NewSchema` rewrites the schema and nothing else knows.
That also removed the refusal to pad, and the optimizer's way around it. The output has the standard form. One shape stays as it is, a repeated group around one repeated field,
since it can be taken for a list of lists or of structs. `verify` has the same rule, written apart.

## Variants

The refusal of files that shred a variant differently said "write the files again together". With Spark 4.3 that is false: each task infers its own shredding, and one write of ten rows in two partitions was refused,
as was its rewritten copy. Three things were tried and work, and the message now names them: leaving the column out, writing one file, and `spark.sql.variant.writeShredding.enabled=false`.
Reading such files needs a codec that puts variants together again, in the reader and once more in `verify`. It was not built.

## Encodings

The library prints any encoding that it does not know as `Encoding(?)`. The message now says ALP, or gives the number. An unknown encoding of levels was read as RLE, and is now an error too.

## Markers

Snakemake touches `.snakemake_timestamp` in an output directory, after which the same command was refused. Ignoring every hidden name would have been the shortest rule, but it lets a job write into an empty Delta or Hudi table,
or beside a Spark job's `_temporary/`, and DuckDB's `*.parquet` finds `.copy.parquet`. So a location's listing leaves out names that begin with a dot, and empty files that begin with an underscore, except those kinds.
They are never removed.

## An independent review

Nine files of parquet-testing with lists and maps gave pyarrow's and DuckDB's rows. They also gave pyarrow's beside a standard copy, and as a converted Delta table. Markers outlived an overwrite.

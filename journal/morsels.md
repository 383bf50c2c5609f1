# What a morsel is

**Problem.** Three planned changes meet in the morsel. Work should count by the piece, so that a death loses one wave and not a rank's share.
Text files have no footer, so nobody knows their rows before they are read. And one morsel can give most of a join's output, so it must be possible to share one.
Each change would have altered `plan.Morsel` in its own way. This entry fixes one definition before any of them is built. Nothing here is measured.

## The definition

1. A table is a range of *positions*: its files, pinned to their versions, one after another. A Parquet file has one position for each row. A text file has as many as it is estimated to have rows, spread evenly over its stored bytes. It was first to have one for each byte: [text files](text-files.md) says why that changed.
2. A morsel is a half-open range of positions. Of text it has the rows that follow the line ends in that range, so a reader reads past its end to finish a row.
3. A morsel may also be *part i of n* of what that range gives. The parts divide the pairs of a join by the partner's place in its bucket, which every copy of the bucket shares. Rows without a partner belong to part 0.
4. Any copy of a morsel, on any worker, gives the same rows in the same order.
5. A morsel reports the positions that it has read.

The schedule knows only positions. It checks that the morsels that count cover the table once, and that a range that is divided has each part once.
The source checks the rest: for Parquet, that the rows equal the positions, and for text, that each morsel's last row ends where the next one's first begins. The reader does that itself.

## Options

| Option | Verdict |
|---|---|
| A range of row numbers, as today, with text first parsed into a spool | No change to the schedule, but every byte is written and read once more, and the store's limit on writes is already our roofline |
| (File, version, range of bytes) for every format | A range of bytes cannot cut a Parquet row group, and a file may have just one. A share of many small files would also need one entry for each |
| **A range of positions, whose unit belongs to the file's format** | The schedule's arithmetic on ranges stays. A text file looks like a Parquet file of which most rows are deleted, which the scan handles already |

## What it costs

- The outcomes of a join cannot be compared with the rows of a table of text, which nobody knows beforehand.
- A plain gzip file cannot be entered in the middle. Its morsels must be taken in order, and one that is done again must inflate from the start of the file, or from a saved state of the decoder.
- An ordered file is named by its first position. Parts of one range share that, so their number must follow it in the name.

# Ordinary tables that were refused

An independent review named five kinds. All were still refused after the redesign.

**Files that differ in a type.** Integers had a conversion, and a full join's key had another, through `math/big`. One cast in 128 bits now serves both, and
decimals, floats and times as well. A time that the finer unit cannot hold fails the job when it is read: footers need not have bounds. The Arrow schema and
pandas' dtype were copied from one file, and would have made readers narrow the column again, so a widened column drops them. INT96 and zoned times still go with no other kind.

**Files that disagree in a column that is not read.** We could have told the code that unites schemas which columns are wanted, but the user's names are looked
up in the united schema. So the disagreement stays with the column, which gets the null type, and is reported if the column is chosen. Field ids that
contradict the names still refuse the table, since they leave open which columns there are.

**A partition key** takes the other table's type by the check that a declared type passes. Strings hold anything, so a side that can leave them goes first.

**Lists.** The estimate charged a list's 8-byte start to every element, so a float took 14 bytes where it takes 5 or 6.

**A semi join's duplicates.** Three designs were weighed, and the last built:

| | Against it |
|---|---|
| The owner keeps a count for each key | Its checkpoint is the frames as they came, and its match flags go by row. Both would need a second form |
| The reader drops duplicates | The report could no longer say how many right rows found no partner |
| **The reader sends each key once, with a count** | A key is held once for each rank that read it |

It also saves the exchange and the checkpoint. It is used only if the pilot sample has a key twice. A dry run has no sample, and still counts every row.

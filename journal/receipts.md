# Receipts: a lookup proves that each key got its own answer

## The problem

An answer does not repeat its key. It names the key by its place in the request, and the asker turns that place into the key's number, and the number into rows.
Keys are divided among servers, cut into pages, sent again when a page is full, divided again among second servers, and copied from the wave before. Each of those steps keeps its own list of numbers.

Two bugs were planted in `op/lookup/stream.go`: two keys' numbers were swapped when second servers were asked, and the last key of each part of a page was dropped when it was asked again.
After one pause of a worker, both committed wrong rows with status 0. The reply had a CRC of the request and a count of its rows, but those tie a reply to some bytes, and not the bytes to the wave.
The [checks of match flags](checks-of-contents.md) would have seen a dropped key, but most joins have no flags. And this code is about to be rewritten for speed.

## The rule

Whoever answers a key gives a *receipt* with the rows: three sums of 32 bits. The wave adds its receipts up. Before it joins a row, it computes the same sums from the table that it will join with, and fails the job if they differ.

| Sum | The server adds | The asker expects | So it sees |
|---|---|---|---|
| `Keys` | A mix of the hash and the partition, for each key that it has answered to the end and whose bucket it holds | One for each of the wave's distinct keys, in each partition that the routes name | A key that is not asked, asked twice, changed on the way, or asked of a server that lacks its bucket |
| | Where a page ends within a key, a mix of the hash and the rows so far. The next page subtracts it | Nothing: they cancel | A page that begins a row early or late |
| `Rows` | The key's hash for each row that its table has for the key | The hash of the key that each held row is filed under | A row that is lost or doubled, at either end |
| `Order` | The same, times the row's place in the page | The same, times the row's place among all answers | Rows that are filed under each other's keys |

The sums are linear, so a page that is put after n other rows adds n times `Rows` to `Order`, and the server need not know n. The wave before gives a receipt for the answers that are kept, as a server would.
At the other end, each batch of probe rows is compared with the keys whose numbers it was given.

The check names no request, page, corner or store. A new way to ask is covered if it passes the receipts on, and fails at once if it does not.
It replaces the CRC of the request and the count of a reply's rows. A mismatch fails the job, which can be resumed, since nothing wrong has been saved.

## Options

Only the last two were built.

| Option | Why not |
|---|---|
| Send each row's key back with it | 8 bytes a row, where an answer has about 40. It would still not show a key that was never asked |
| One sum of the hashes that were answered, with each key's count of rows | Two keys with one partner each can swap them, and that is the usual join |
| A CRC of each page's keys, made again from the asker's list of numbers | It checks one page, and trusts the code that makes the pages. A dropped key is in no page |
| Hash the rows' contents | It reads every answer twice more. It would add only a server that gathers the wrong row |
| Begin the step again on a mismatch, as for other checks | Those may lie in a saved round. This one never does, and recovering would hide a bug |
| A sum over the probe rows of hash times place, compared at the end of the wave | It also covers the time between numbering and joining, but took 5 ns a row, since the keys had left the cache: 0.7% of an inner join's CPU and 1.5% of a semi join's. Comparing each batch at once takes half of that |

## Cost

`nightly` with 12 and 1.8 million rows on 4 local workers and 4 cores of a busy machine, from the CPU profiles of four runs. These are the added functions. The CRCs and an atomic flag for each answer were removed, and are not subtracted.

| Share of the workers' CPU | The server's receipt | The asker's sums | The probe rows | All |
|---|--:|--:|--:|--:|
| Inner join | 0.5% | 0.5% | 0.4% | 1.4% |
| Semi join, which takes half the CPU | 0.2% | 1.2% | 0.8% | 2.2% |

A reply is about 8 bytes longer. The semi join sent 35,342,691 bytes for 35,341,190.

## What it misses

- A server whose own table has wrong rows for a key, or that gathers another row than it has found. [Other checks](checks-of-contents.md) compare what the table was given.
- A second reading of a morsel that has as many rows as the first, in another order. It may not read the keys at all.
- Pairing, after the check. That only counts its rows.
- By chance, about one wrong wave in a hundred million.

## Tests

`TestAWaveJoinsNoRowUnlessEachKeyGotItsOwnAnswerOnce` changes requests and replies on their way. `make mutants` has nine bugs whose names begin with "lookup", the first two of which are those above.
With the checks, each fails before a row is joined. Eight were also run with the checks switched off, and gave wrong rows.
Three more run under [drawn jobs](rare-paths-meet.md): the same two, and a swap on the way through the store. Those jobs fail, and none commits wrong rows.
A swap in a merged request went unnoticed there, since none of the 58 default jobs reached it. So the lookup's own test has merged requests.

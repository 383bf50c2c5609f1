# A shorter manual

docs/ had grown to 53,000 words, with figures from a dozen commits. Each fix had added its sentence, and earlier cuts had compressed sentences until a new user could not follow them.
How a slow worker is overtaken, the engine's central idea, was one table in the middle of the join's page.

| Option | Verdict |
|---|---|
| Compress further, and keep every fact in place | That is what had made the pages hard to read |
| Delete the detail, since the code has it | The code has each threshold, but not the argument that joins them, such as why claims and fences are enough |
| Leave it out of the manual, and keep it here with its commit | Chosen |

A fact stayed if a user could act on it, or a new engineer needs it to understand the design. The rest is in the `details-*` and `past-*` entries, whose sections were moved whole, and are not kept up to date.
The join's page became two: how to use it, and how the engine works. The table of promises stayed whole, since a promise is not to be weakened by rewording it.

Apart from the benchmarks, the manual went from 50,000 words, with the known issues, to 21,000.

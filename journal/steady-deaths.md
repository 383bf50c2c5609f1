# Saving what a round has gained while workers keep dying

**Problem.** One case of steady deaths met its goal of 2.5 times a clean run, but other forms did not. Bursts of deaths took 3.4 times on wide rows, and [a shuffle took five times or more](passes-that-workers-outlast.md).

A fetch needs every morsel of its fill, and a morsel dies with its maker. If workers die faster than a morsel is made again, one is always lacking, and no fetch ends.

# `--topology hybrid` can stall for 40 s behind gateways that drop idle mappings

`--topology hybrid` stalled for up to 40 s behind gateways that dropped a mapping after 2 s.

**Found by.** An independent review of the promises.

**How it showed.** One of 144 ranks held round 1 up, in some runs. The grid does the whole job in 6 to 13 s.

**Cause.** It is inferred from the code, and not shown. Keep-alives cover only a rank's neighbours, so shortcuts die unseen, and calls go into each until it is found dead.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/hybrid-stalls-on-dropped-shortcuts.py) is expected to fail. `make known` runs it.

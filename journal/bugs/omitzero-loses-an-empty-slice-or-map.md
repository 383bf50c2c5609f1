# `omitzero` lost an empty slice or map

An empty slice or map that was tagged `omitzero` arrived as nil if another field of its struct needed special care.

**Found by** an independent test of the fixes to users' programs, with a struct that also embeds a pointer. A -0.0 under `omitempty`, or a pointer to a zero time, did the same. `08eb69c1` kept the slice.

**Cause.** To keep those other fields, `Encode` rebuilds the struct as a map, and must then apply the tags itself. It applied the rule of `omitempty` to both tags.

**Fix.** `omitzero` leaves out only a zero value.

**Cost.** None.

**Test.** `TestOmitzeroKeepsAnEmptySliceOrMapWhateverIsBesideIt`.

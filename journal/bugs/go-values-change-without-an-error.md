# Go values changed without an error

An infinite date was read as one in the year 5881580, a -0.0 with `omitempty` lost its sign, and a NaN lost its payload.

**Found by** an independent review of users' programs. R's NA is a NaN with a payload.

**Cause.** `input` knew infinity only in timestamps. The CBOR library follows JSON's tags, and its deterministic mode writes one NaN for all.

**Fix.** An infinite date is an error, as an infinite timestamp is. NaNs are written as they are. Where a tag would leave out more than a zero, the struct is encoded field by field. That also keeps a value that
its own `IsZero` calls zero, and an embedded pointer whose fields are all omitted. It replaces the copy that was made for pointers to the zero time.

**Tries that failed.** We first kept an empty slice under `omitempty` too. The engine's plans have dozens of such fields and have always got nil there, as users' programs have, so it stays what the tag asks for.
And we expected the library's option to keep every NaN, but its decoder makes a signalling `float32` quiet. Those are refused.

**Cost.** `Encode` walks values that have a `float32`, or an optional float or struct. A NaN takes 9 bytes, and not 3.

**Tests.** `TestATagLeavesOutOnlyWhatComesBack`, `TestANaNKeepsItsBits`, `TestValuesAreReadExactlyOrNotAtAll`.

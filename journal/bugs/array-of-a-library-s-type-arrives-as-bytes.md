# A NumPy array whose type another library defines arrived as bare bytes

**How it showed.** An array of NumPy's own example of such a type, `rational`, was encoded and decoded, as in any collective or `save`, and came back with the type `V8`. A type's metadata was dropped too, and a record whose fields had been reordered raised. Who found it was not recorded.

**Cause.** An array travels as its buffer, with the description of its type that a `.npy` file has. That cannot name such a type.

**Fix.** Those arrays are pickled, which also leaves their buffers where they are.

**Test.** `ODD_TYPES` in `python/tests/programs/values.py`.

**Cost.** None.

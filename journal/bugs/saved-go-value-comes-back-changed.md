# A saved Go value came back with other types

An `int` in a `map[string]any` came back a `uint64`, and a pointer to a nil slice came back nil, both without an error.

**Found by** an independent review of users' programs: a count that was read with `.(int)` began again in every round. The comments of `Encode` and `Decode` admitted both.

**Cause.** CBOR has no Go types, and one null.

**Fix.** `Encode` puts a tag before a value that has such a part. `Decode` then fails the job if its result has an interface, or such a nil pointer. The collectives refuse the same if their type is `any`.

| Option | Why not |
|---|---|
| Keep the types | A program that follows the old comment, and asks for `.(uint64)`, would silently get 0. Named types cannot be made again at all |
| Refuse in `Encode` | A `map[string]any` that is decoded into a struct is exact, and so is `Encode(&list)` for a `[]int` |

**What is left.** `Decode[any]` gives the encoding's own types, as its caller has asked: `Encode(1)` cannot know that its argument was an `any`. Bytes from before this change have no tag, and decode as they did.

**Cost.** 5 bytes and a copy for such a value. A program that counted on the changed types fails, and is told to name them.

**Test.** `TestAnInterfaceOrAPointerComesBackTheSameOrIsAnError`.

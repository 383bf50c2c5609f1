# A pointer to the zero time was decoded as nil

**How it showed.** An independent review encoded a struct with such a field.

**Cause.** The encoding has the zero time as null, and has no option for anything else.

**Fix.** A value that is itself such a pointer is encoded as the time's text, and comes back. A value that has one as a field or an element is encoded from a copy, in which it points to a time that has the zero time's text and is not encoded as null.
It is refused only behind an embedded pointer to an unexported struct, which cannot be copied, nor decoded. A pointer to a nil slice, map or pointer still comes back nil, as with encoding/json, and `Encode` says so.

**Test.** `TestAPointerToTheZeroTimeNeverComesBackNil` in the root package.

**Cost.** Such a value is copied, and encoded twice.

**Tries that failed.** Refusing such a field. That failed jobs which had been exact, since they never looked at it.

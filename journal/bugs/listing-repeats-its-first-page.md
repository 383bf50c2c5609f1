# A listing never ended if the store sent the same page again

**How it showed.** Our own test `TestEveryCallEndsUnderALastingFaultAndTakesItForNoFact` made every kind of call to a scripted store that misbehaves in each of several ways. With the marker dropped on the way, as by a cache that ignores queries, `List` and `ListStaged` gathered the first page's keys for ever.

**Cause.** A page only had to say where the next begins.

**Fix.** That must be a place which the listing has not asked for yet. Otherwise the page is no answer.

**Test.** `TestEveryCallEndsUnderALastingFaultAndTakesItForNoFact` in `store`.

**Cost.** None.

**Review.** A store that made up a new token for each copy of a page still got by, so a page of objects that is not the last must also end with a key that no other has ended with.
And if pages only overlapped, `List` returned a file twice. It now returns each key once (`TestEveryCallSucceedsWithAStoreThatIsSlowOrOdd`).
Empty pages with new tokens are [followed for minutes](empty-pages-are-followed-for-ever.md), since Amazon S3 sends such pages while it passes over deleted objects.

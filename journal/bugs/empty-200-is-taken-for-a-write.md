# A gateway's empty 200 was taken for the store's word that an object was written or removed

**How it showed.** Our own tests, named below, made every kind of call to a scripted store that misbehaves in each of several ways. `Create` and `Remove` succeeded, though the request had never reached the store. A log entry is written so.

**Cause.** Only a page of HTML was known for a gateway's.

**Fix.** A 200 of length zero to a `PUT` or `POST`, with no ETag, time or request id, is no answer either. The store answers the one with an ETag, and the other with a body.

**Test.** `TestEveryCallOutlastsAFaultThatPasses` and `TestEveryCallEndsUnderALastingFaultAndTakesItForNoFact` in `store`.

**Cost.** None.

**Review.** A 202, a 200 that said "OK" and an empty one that gave no length were still taken for success. Now any 2xx without those headers is no answer to a write,
nor to the removal of several objects unless its body begins with a tag. The same tests cover it. The other `POST`s need no rule: a new upload must have an id, and after a completion the object is looked at.

That rule also took a 204 with the type `text/html` and no request id for a gateway's page, so a store that answers a `DELETE` like that could remove nothing. OpenStack Swift's documents show that type on a 204,
and Google Cloud Storage sends it on other replies, with an id of its own. Neither was tried. A 204 is no page now (`TestARemovalThatIsAnsweredWithNoContentIsNoPageWhateverItsType`).
A gateway's 200 to a `DELETE` that is not HTML still counts as a removal, since some stores answer so.

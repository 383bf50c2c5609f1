# On MinIO and LocalStack, a delayed removal of an old `_SUCCESS` can remove a later job's

**How it showed.** Our own documents admitted it. The request must be held up until a later job has finished.

**Cause.** Those stores have no conditional delete, and every job's `_SUCCESS` has one name.

**Fix.** The store was asked for the version once, and the delete was then repeated for up to a minute. Now every try looks for itself. And on MinIO the delete expires: that server refuses a signature
that is 15 minutes old, so the delete is dated 15 minutes less 2 s before the store's own time of the look. Whoever publishes `_SUCCESS` there has known for 2 s that no other is there, so no delete that has seen another is still accepted.
We held a real job's delete in a proxy, killed the job, let a later one finish, and passed the delete on to MinIO. Before, it removed the later `_SUCCESS`. Now it is answered with 403.
[A directory](late-unlink-removes-the-next-success.md) does not have this gap either.

**Review.** Two overwrites that had worked now failed. With `--round-timeout 2s` or less on a real MinIO, the wait was taken for a hang, after the old `_SUCCESS` had gone. The wait now counts as progress.
And in a model of MinIO every try expired if each delete took 25 s, or if a gateway dated its replies 10 minutes early. After three expiries the delete is now signed like any other request.
The tests are `TestTheWaitAfterARemovalFromMinIOIsNotTakenForAHang` and `TestAnObjectIsRemovedFromMinIOThoughAGatewayMisdatesItsReplies`.

At first only the job that removed `_SUCCESS` waited. If the old one went in another way, as by an emptying, the next could appear within 2 s of the look. On a real MinIO we held a job's delete, emptied the location, ran a short job and passed the delete on.
The new `_SUCCESS` was lost in four tries of four. With the wait before the publishing, it stayed in all four. `TestSuccessAppearsOnlyWhenEveryRemovalOfAnEarlierOneHasExpired` in `internal/location`.

**Open.** It stays on LocalStack, which is for tests only, and behind a gateway that hides MinIO's `Server` header. On MinIO itself these cases are left:

- The server accepts the delete, and stalls before it carries it out. No request can fence that.
- The delete has expired before, and is held up again. Each expiry doubles the next try's time, and the third lifts the limit, or a slow store could never be overwritten.

No file is lost, and the later job's command, run again, puts `_SUCCESS` back.

**Test.** `TestGapALateRemovalThatTheStoreAcceptsCanTakeALaterSuccess` in `internal/location` shows the gap. `TestARemovalThatIsRepeatedLooksAtTheVersionAgain`, `TestARemovalThatArrivesLateAtMinIOSparesTheNextVersion`
and `TestAnObjectIsRemovedFromMinIOThoughEveryRemovalIsSlow` in `store` hold what was closed.

**Cost.** One more request for each repeated try. On MinIO, `--overwrite` takes 2 s longer (0.6 s became 2.5 s for a small join), and there is no `_SUCCESS` for that time. A job that was taken over or resumed there waits up to 2 s at its end too. Any other lasts at least 2 s from its claim (1.0 s became about 2.5 s), and a longer one does not wait.

**Tries that failed.** We sent MinIO a delete with a wrong `If-Match`, one with a wrong size and time, and a batch delete with a wrong ETag. Each removed the object. LocalStack was not tried again. The old `_SUCCESS` cannot be replaced instead of removed, since it would stand over a mixture meanwhile. We did not have the old job put back what it may have removed: the reply does not say what that was, so it could also bring back a `_SUCCESS` that its owner had deleted.

**Since.** [One fence for every removal](../fenced-removals.md) has replaced the backdated signature, the test for MinIO's header and the wait of 2 s. No number of expiries lifts the limit now. LocalStack and a server that stalls are left.

**Why no fix is possible.** To a client, a delete that a server has accepted and not yet carried out looks the same as one that was lost on its way, for any length of time. Whoever writes that key again must therefore wait for ever after any lost delete, or take the risk.
Only a condition in the delete could protect the later object. That does protect `_SUCCESS` on a server that checks `If-Match` as it deletes, which MinIO does not. MinIO does honour a version, but without versioning every object has the same one. And a restored file has the key, the bytes and the ETag of the one that was to go.

# Ranks that disagreed on who sends and who receives waited until the round timed out

**How it showed.** An independent review had two ranks call `ManyToMany`, each naming the other as the sender.

**Cause.** The call's hash was of both lists sorted together, so the two calls looked the same.

**Fix.** `Call.WithPairs` hashes the senders and then the receivers, and the reason shows the hash.

**Test.** "opposite directions" in `TestRanksThatCallDifferentCollectivesFailTheJobAndAreNamed`.

**Cost.** None.

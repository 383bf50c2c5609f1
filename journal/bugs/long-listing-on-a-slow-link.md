# A listing was given up as silent while its page was arriving

**How it showed.** Our own test `TestEveryCallSucceedsWithAStoreThatIsSlowOrOdd` made every kind of call to a scripted store that misbehaves in each of several ways. A page that came at 4 kB a second for over 30 s was cut off each time, and the call failed with "the store stopped answering".

**Cause.** Only an object's bytes counted as progress.

**Fix.** A page's bytes do too.

**Test.** `TestEveryCallSucceedsWithAStoreThatIsSlowOrOdd` in `store`.

**Cost.** None.

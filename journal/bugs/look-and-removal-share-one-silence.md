# `_SUCCESS` could not be removed from a store whose replies each took 20 s

**How it showed.** With a scripted store that was so slow, every call succeeded but `RemoveVersion`, which said that the store had stopped answering. Who found it was not recorded.

**Cause.** Each of its tries looks at the object and then removes it. The two waits counted as one silence, and no try is allowed more than 30 s of that.

**Fix.** The answer to the look ends the silence.

**Test.** `TestEveryCallSucceedsWithAStoreThatIsSlowOrOdd` in `store`.

**Cost.** None.

# Large pieces could stall at every page

A test failed once on a busy machine, because the rank with a heavy key was late, left, and so cost a second build. The first guess was that the planner had not spread the key.
It had, but over three ranks, which were too few. That is right, and the test now allows it after a rank has left.

The same story, made to happen every time, took under a second in 4 runs of 12, and over 30 s in 3. Two fetches of one rank took turns at the memory for large pieces.
Each then waited for a reader that was queued behind the other's, which gives up only after 3 s.

Now a fetch that has waited so long takes all of that memory, and keeps it to the end of its morsel. Of 12 runs, 7 then took a second, and the longest 14 s. A few stalls for each morsel remain.
Waiting for a piece without the memory might end those too, but the piece could be dropped again before its asker has room. That was not tried.

# Second copies on 1,000 workers

**The question.** On 16 workers the new engine is about as fast as the old, and a fault costs it 2 to 4 s. But what could go wrong grows with the ranks: a pull is a frame more for each pair,
the grid's corners merge calls less well than streams, and among 1,000 owners some are always late, so that a thousand askers turn to 16 second servers each.
One machine cannot show that, since 1,000 workers on 32 cores are all late. So: on the scale model, is a clean run as fast as before, and what do ten late deaths and a slow link add?

# The round at which a job resumes ignores `--exchange store`

A job that was resumed with `--exchange store` still sent its current round's rows between workers.

**Found by.** An independent review of the promises.

**How it showed.** With slow relays, the resumed job took 18 s, and a new one 2 s.

**Cause.** The way of the exchange is a part of the logged plan, and a resume plans a round again only for other ranks or less memory.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/resume-ignores-exchange-store.py) is expected to fail. `make known` runs it.

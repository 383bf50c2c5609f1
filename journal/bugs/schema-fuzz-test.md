# The fuzz test of Arrow schemas failed by its own mistake

**How it showed.** An independent review ran `FuzzWhatIsDecodedSurvivesEncoding`, which failed within 30 s.

**Cause.** It demanded that `Ordered` survive, which `Encode` leaves out on purpose.

**Fix.** It demands that `Ordered` is gone at every depth, and that all else survives.

**Test.** The same, which passed 5.4 million inputs in 60 s.

**Cost.** None.

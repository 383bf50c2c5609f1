# A checkpoint that needed more than 10 s to send was sent again and again, and never arrived.

**How it showed.** In an independent review, a rank reported 12 MiB on a link of 8 Mbit/s. The round was never saved.

**Cause.** The worker gave any message 10 s, whatever its size. It then reset the connection, and began the message again on the next.

**Fix.** A write fails only when the kernel has taken no byte of it for 10 s. The coordinator already counted bytes that arrive as a sign of life.

**Test.** `TestAMessageIsSentForAsLongAsItIsTaken` in `internal/worker`, and `TestAConnectionOnWhichNothingMovesIsGivenUp` in `internal/net/socket`.

**Cost.** None. That job now takes 17 s.

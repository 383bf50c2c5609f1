# Lambda refuses a clock that is six minutes off

No job could start on Lambda from a machine whose clock was more than five minutes off.

**How it showed.** An independent test found it, with a stand-in that checks the age of a signature.

**Cause.** The SDK corrects its clock by the 403 that it gets, but the launcher took every 403 for final, so the corrected request was never sent.

**Fix.** The SDK marks such an error as worth another try, and [the one rule for errors that may pass](../errors-that-may-pass.md) asks it. A signature that is wrong for another reason still fails at once.

**Test.** `TestEveryCallIsMadeAgainByLambdasClock`.

**Cost.** None.

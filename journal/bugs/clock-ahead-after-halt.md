# A clock that was ahead after a halt kept a peer from becoming ready

**Found by** a tester, which is a model, by reading. A simulation then showed it.

**Symptom.** The first start after a halt recorded a time far in the future. Until then every header counted as possibly discarded, so blocks
needed confirmation, and under load, when the orderers' heads differ, a restarted peer did not become ready.

**Fix.** A recorded time in the future becomes the present, once enough orderers show heads within 60 s of the peer's clock.

**Rejected.** Lowering it whenever the clock is earlier: one start with a clock that is behind would make the discarded chain count for good.

**Cost.** None found. The peer's clock must be corrected first, and an idle network corrects the time only at its next block.

**Test.** `SynchronizerTest.clockFarAheadAtTheEndOfAHaltDelaysNoLaterStart`.

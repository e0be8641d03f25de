# Slow commits caused refusals

**Found by.** A tester, which is a model.

**Symptom.** With the orderer's responses delayed by a constant 1.2 s, and no limit on throughput, a client refused 62% of 530 tx/s.

**Cause.** `GradientLimit` took every delay above its target for a queue, and never checked that refusals shortened it.

**Fix.** The limit acts only on the delay above the base delay, which stalls and probes measure again. The limits for other
members' endorsements and the collector's limit are the same class. [The design](../delay-is-not-overload.md) has the failed attempts.

**Cost.** In overload, a probe halves the operations in flight for one round trip in every 5 s.

**Test.** `SlowNetworkTest.refusesNothingWhenCommitsBecomeSlower` and `stopsRefusingOnANetworkThatHasSlowedDownGradually`; `SharedDelayTest`.

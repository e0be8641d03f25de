# Refusals outlasted a latency spike

**Found by.** A tester, which is a model.

**Symptom.** Commits took 0.8 s, and nothing was refused. After 5 s at 1.7 s, 40% stayed refused for as long as the load lasted.

**Cause.** While it refused, the client aimed at twice the lowest delay that it had seen, about 650 ms. That minimum rose only 1 ms
a second. The delay stayed above the target, so the refusals sustained themselves.

**Fix.** The spike now raises the base delay, and refuses nothing. If real overload has set the lower target, the next probes show
that no queue is left ([the design](../delay-is-not-overload.md)).

**Cost.** As in [slow commits](slow-commits-cause-refusals.md).

**Test.** `SlowNetworkTest.refusesNothingDuringOrAfterALatencySpike` and `stopsRefusingAfterOverloadOnANetworkThatStaysSlower`.

# An unready peer disabled overload control

**Found by.** A tester, which is a model.

**Symptom.** While a member's second peer stayed `recovering`, refusals under overload took 11 s instead of 0.8 s.

**Cause.** Each `UNAVAILABLE` answer to a probe started the client's transition of 15 s again, for the whole member.

**Fix.** A transition starts when a serving peer is lost, and when it first answers as ready again. A peer that keeps restarting without
becoming ready starts none either.

**Cost.** None.

**Test.** `SlowNetworkTest.refusesQuicklyWhileAnotherPeerStaysUnready`.

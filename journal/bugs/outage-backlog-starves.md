# Operations that had waited through an outage starved

**Found by.** A tester, which is a model.

**Symptom.** A member was paused for 9 s while commits took 0.8 s. About 1,800 operations that needed it timed out 21 s after its
return, while all later ones committed.

**Cause.** The backlog was admitted only while an eighth of the limit was in flight. On a slow network, new operations alone exceed that.

**Fix.** It is also admitted while the operations in flight are fewer than the throughput times the base delay plus 300 ms. The deadlines for
overload now count from the return from the backlog: they had refused old operations at the first busy moment. A margin of 400 ms was
tried first, and delayed new operations by too much in `PeerFaultTest`.

**Cost.** None measured.

**Test.** `SlowNetworkTest.servesTheBacklogOfAnOutageWhileCommitsAreSlow`.

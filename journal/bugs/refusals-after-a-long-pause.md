# Refusals began 5 s after a long pause

**Found by.** A model, in a run on the reference setup.

**Symptom.** With 1,008 clients at 8,000 tx/s, a pause of all orderers for 6 s refused 3,291 operations, most of them after its end.

**Cause.** Refusals were deferred for at most 5 s, and the peers needed 7 s for the backlog. By reading, a collector also took that backlog for overload.

**Fix.** They are deferred for twice the stall, up to 10 s. Meanwhile a limit that is reached is no overload.

**Cost.** Overload that begins in a stall is refused that much later.

**Test.** `SlowNetworkTest.refusesNothingWhilePeersTakeLongerThanAStallToValidateItsBacklog`.

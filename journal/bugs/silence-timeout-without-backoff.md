# Starved `bft` orderers replaced every leader

**Symptom.** At a load average of 229, a network reached view 86 in five minutes. In a simulation in which each of 7 orderers sends once a second,
an idle network reached view 352 in that time, and view 158 at once every 3 s.

**Cause.** A leader without a heartbeat for 600 ms counts as down. That needs no wait, so the backoff of the other timeouts never applied to it.

**Fix.** The timeout is twice the (f + 1)-th longest recurring gap among the other orderers. Liars cannot extend it, and a dead leader with pending work
is still replaced by the other timeouts. The simulation then has no view change in its last two minutes. It was not repeated on a starved machine.

**Failed attempts.** Each slowed the failover in `repeatedlyIsolatedLeadersCostABoundedTime`: an orderer's longest recent gap, its second longest, and two gaps in a row.
Two in a row occur when first the sender and then the recipient is cut off. Three in a row pass.

**Test.** `ClusterScenarioTest.starvedOrderersSettleOnALeaderAndLaterReplaceADeadOneQuickly`, seen failing.

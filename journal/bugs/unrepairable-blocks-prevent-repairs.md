# 64 unrepairable blocks prevented an orderer's later repairs

**Found by** a tester, which is a model, by reading. It was shown only in simulation.

**Cause.** `BlockFetcher` kept at most 64 damaged heights, and ignored further reports. Heights that no orderer could supply stayed until the next pruning.

**Fix.** `RepairQueue` keeps every damaged retained height. The latest report is requested first, and then each source is asked for all heights in turn.

**Failed attempt.** Requesting new heights in ascending order left the repairable one behind the timeouts of 80 others.

**Cost.** Two set entries per damaged block. If the first request for a height fails, it waits for its turn.

**Test.** `RecoveryTest.unrepairableBlocksDoNotPreventALaterRepair`.

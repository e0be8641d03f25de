# A report at a past time omitted commits from before that time

**Found by** a tester, which is a model.

**Symptom.** `export accounts --at T` gave 1,100.00 instead of 2,000.00, from a peer that had just been cut off.

**Cause.** A peer maps a time within its own blocks, also when its last one is earlier.

**Fix.** The peer says when it has no block after a past time of the report, also the end of a period. The SDK then asks the own peers and the orderers for their heights, and repeats the report at one that a correct node has.

**Cost.** One more round trip for such reports on an idle ledger, and 1 s if a node hangs. If no node with a later block answers in that time, the earlier answer stands.

**Tests.** `ScriptedNodeReaderTest.reportAsOfAPastTimeWaitsForTheBlocksThatItsPeerLacks`, `ReportHeightTest.reportSaysIfNoBlockFollowsItsTime`.

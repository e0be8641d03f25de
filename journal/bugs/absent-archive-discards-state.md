# A start without the archive deleted the state

**Found by.** A tester, which is a model.

**Symptom.** One start with an unmounted archive deleted an intact state, and the peer no longer started.

**Cause.** A state outside the log's range counted as damaged, and was discarded at once.

**Fix.** The state stays, and the missing blocks are fetched. The same mistake was in four more places. The
backfill cut an old segment at its first damaged record before it had the later ones. A whole snapshot
replaced the state before its chunks were verified. An empty `data/blocks` caused a rebuild although no peer
held the blocks. An empty last segment hid the archived one of the same name.

**Cost.** A resumed or restored snapshot is read twice.

**Test.** `AbsentBlocksTest.startWithoutTheArchiveKeepsTheState`.

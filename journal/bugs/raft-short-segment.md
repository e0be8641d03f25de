# A kill during a truncation cost committed Raft entries

Found by a tester (a model). It read this in Ratis's source. The orderer would then count as one with an old
disk, and a bare quorum would wait.

**Cause.** Ratis shortens a closed segment and then renames it. In between, the file has fewer entries than
its name says, so the start removed all of it as damaged.

**Fix.** A short closed segment becomes the open one, and keeps its intact entries. That also applies after
damage.

**Test.** `SegmentRepairTest.killBetweenTruncationAndRenameKeepsTheRemainingEntries`.

# A peer waited for an offline block instead of taking a snapshot

**Found by** a tester, which is a model, by reading.

**Symptom.** A returning peer whose next block is offline at all peers, and pruned by the orderers, stayed unready until the missed blocks had about half the state's size.

**Cause.** `CatchUpPlanner` takes a snapshot only if it has fewer than twice the bytes that it skips. That assumed that a replay is possible.

**Fix.** If the own peer that reports the sizes lacks the next block, and the replay has not advanced for 15 s, the peer takes a snapshot of any size. `catch_up_mode: replay` still forbids it.

**Cost.** A snapshot that may be needless, if another node has the block and is only briefly absent.

**Test.** `CatchUpPlannerTest.replayThatLacksAnOfflineBlockYieldsToASnapshotOfAnySize`.

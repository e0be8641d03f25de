# A peer stopped instead of repairing itself

**Found by.** A model that read the project's own records.

**Symptom.** An organization's only peer with offline blocks could rebuild neither its state nor its reference
index. A start that needed other peers exited after 2 minutes, before a longer replay was ever tried.

**Cause.** Offline blocks were never fetched, and the wait before a replay could exceed the timeout of the
start.

**Fix.** Offline blocks are fetched when the peer cannot work without them. A start waits without limit and
names what it lacks, and validates damaged blocks again after at most 2 minutes.

**Cost.** The archive needs room for those blocks.

**Test.** `HistoryRecoveryTest.onlyPeerFetchesOfflineBlocksThatItCannotDoWithout`.

# A passing error deleted a peer's history

**Found by** a tester, which is a model.

**Symptom.** A peer had no free file descriptor for a minute, or a few KiB of free disk at one retry. It called its intact store damaged and
deleted it. With old segments offline, reports below the present height were gone until those returned.

**Cause.** `Store` took every RocksDB error but the subcode `NoSpace` for damage, and RocksDB drops even that when it wraps an error.

**Fix.** Only the code `Corruption`, unless it wraps an I/O error, and a missing file are damage. Any other error pauses the history, which tries again
every 2 s. A failed read no longer closes the store, since a close that cannot flush loses the last minute.

That was not enough: the tester's case still lost the history. RocksDB drops its unflushed writes after a failed flush, and their blocks had just gone offline.
A store now also flushes as soon as blocks that it has passed are archived.

**Cost.** The Java API has no subcode for a missing file or a failed read, so those are read from the message.

**A sector that stayed unreadable** then paused the history for good, which brought back [an earlier bug](damaged-report-index.md); a model found that with a loop device. `ReadErrorTracker` now counts read errors
that recur for 5 s as damage, but only while all blocks and the initial state are online, so that a longer passing error costs a rebuild and no heights (`pageThatStaysUnreadableIsDamageIfAllBlocksAreOnline`).

**Tests.** `HistoryRecoveryTest.storeThatCannotBeOpenedForAWhileIsKept` and `onlyCorruptionAndMissingFilesAreDamage`, and `archivedBlocksAreFlushedAtOnce`.

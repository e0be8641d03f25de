# A snapshot deleted the history since the last rebuild

**Found by** a tester, which is a model.

**Symptom.** A peer with offline segments served reports from its second store. After a snapshot, `first_height` jumped to the present for good,
although the backfill returned every skipped block. A complete store survived, but waited for an import of the whole state.

**Cause.** `ContractHistory` deleted the second store as soon as its next block was missing, and always gave an import precedence.

**Fix.** A store is deleted only once an earlier one has all its heights. A further one starts if no missing block has returned for 5 s. A store that
can follow the blocks and is under 50,000 behind goes before an import, which it then makes unnecessary.

**Cost.** Current reports at that peer wait up to 5 s longer if the blocks do not return. Each gap that never closes keeps one more copy of the state.
Release 0.4.0 ignores the third and later stores. A slow backfill [still started the import](slow-backfill-starts-import.md).

**Test.** `HistoryRecoveryTest.recentStoreIsKeptDuringAGapAndContinuesAfterIt`.

# A fallback history ended before its successor could answer

**Found by** a tester, which is a model, by reading.

**Symptom.** A peer that stood in for the absent default peers stopped its history as soon as one of them was ready. While that peer's history was importing, paused or catching up, the member had no current reports.

**Cause.** `KeeperMonitor` asked only for the ledger's readiness.

**Fix.** `HeadResponse.is_history_behind` says that a history is importing, paused or over 32 blocks behind, and a fallback continues until a ready default peer reports false.
The start of a fallback is unchanged, since a third import would end no sooner than a running one.

**Cost.** One new field, which release 0.4.0 leaves false. The fallback uses CPU time and disk space for longer.

**Tests.** `KeeperMonitorTest`, and `HistoryRecoveryTest.storeThatCannotBeOpenedForAWhileIsKept` of the history.

# A backfill kept stale connections

**Found by.** A tester, which is a model.

**Symptom.** It never ended after a source had moved, or a TLS root was retired.

**Cause.** Channels were cached by node ID until the backfill ended.

**Fix.** A channel is replaced after a connection failure.

**Cost.** One handshake per failure.

**Test.** `SnapshotDownloadTest.failedConnectionIsReplaced`.

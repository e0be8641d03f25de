# A restored log overlapped the surviving archive

**Found by.** A tester, which is a model.

**Symptom.** Every audit of the restored peer failed.

**Cause.** The backup's segments have other boundaries, and the log joined both directories unchecked.

**Fix.** A start compares overlapping segments, completes the later ones, and then cuts the earlier one. It
refuses copies with different commit hashes.

**Attempts.** Refusing every overlap is simpler, but a peer that refetches blocks while its archive is absent
creates one itself.

**Cost.** The first start reads the overlapping blocks.

**Test.** `HistoryRecoveryTest.restoredPeerAlignsItsSegmentsWithTheSurvivingArchive`.

# The peers of an ended epoch confirmed an orderer's stored markers for the next

**Found by** a tester (a model), by reading. A developer (a model) reproduced it with real orderer cores in simulated time, and not on real processes.

**Symptom.** An update adds foreign peers. In epoch 1, orderer H votes with markers at its own peer and the new ones, and X with markers only at the orderers.
H and its peer are restored to the end of epoch 0, and X to epoch 1 before its vote. The holders of epoch 0 confirm H's disk, so H confirms its old copy of X's marker,
and X accepts a disk without its vote. The test ends there; no fork was run.

**Cause.** `confirmStoredMarkers` checked only the epoch of the start state, and confirmed the markers for all epochs.

**Fix.** It also checks the empty state of each later epoch with that epoch's holders, up to the epoch in which the orderer catches up. Until all pass, the marker stays
unconfirmed, and the new field `confirmed_epoch_count` of the response names the epochs in which it counts. The stored start state becomes that of the first unconfirmed epoch, so that
a restart does not skip the check. The file format is unchanged. The owner asks such a holder again after an update; otherwise a bare quorum that restarts during one would wait.

I rejected two simpler rules by reading. Confirming only after the catch-up keeps a bare quorum from restarting. Marking the copy as provisional makes an orderer wait that merely missed an update.

**Cost.** A holder that missed an update, and lacks markers at that epoch's peers, abstains in that epoch until the owner writes again.

**Limits.** A holder's own markers show only that it has not voted since its backup, so the limit in rejoin.md on suspended markers and restored holders remains. No model covers this rule.

**Tests.** `RestoreAcrossUpdateTest.peersOfAnEndedEpochDoNotConfirmRestoredMarkersForTheNext`, which failed before the fix, and
`intactHolderConfirmsADiskInBothEpochsAfterARestartDuringTheUpdate` for progress.

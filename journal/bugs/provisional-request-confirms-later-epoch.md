# A provisional request confirmed a restored marker of a later epoch

**Found by** a tester (a model), by reading. A developer (a model) reproduced it with real orderer cores in simulated time, and not on real processes.

**Symptom.** Orderer X votes in epoch 1 while its markers are suspended, so only orderers hold that marker. X is restored to epoch 0, and its holder H to
epoch 1 before the vote. X writes a provisional marker of epoch 0 to H, restarts and fetches the update. H's old marker now counts, and X accepts a disk without its vote.
The test makes that write in place of the plugin. A real plugin must first rejoin epoch 0 through other orderers or a vouch. No fork was run.

**Cause.** Any request confirmed the stored marker. The provisional flag limited it to the marker's epoch, which was later than the request's.

**Fix.** A provisional request leaves the marker unconfirmed, and raises only `confirmed_epoch_count`, to include the request's epoch.
That field comes from [the related bug](ended-epoch-confirms-stored-markers.md).

**Cost.** The count is not stored. If H restarts before X has caught up, only H's own markers or another write confirm the marker.

**Test.** `RestoreAcrossUpdateTest.provisionalRequestDoesNotConfirmARestoredMarkerOfALaterEpoch`, which failed before the fix.

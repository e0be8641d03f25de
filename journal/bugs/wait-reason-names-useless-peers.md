# An orderer named a stopped peer where only a vouch helped

**Found by** a model, in a [flaky test](../changed-tests-0.4.md#a-founders-provisional-markers).

**Symptom.** An orderer with provisional markers missed an update. It reported `marker_peers`, and still waited after that peer's return.

**Cause.** Any silent peer gave that reason.

**Fix.** The orderer repeats its check with the best possible answer for each missing one. If that fails too, and all orderers have answered without enough state, it reports `lost_state`.
`waiting_for` no longer names orderers with `disk_lost` if their answers suffice.

The wait itself is necessary: `rejoin-epochs.pml` forks if a provisional marker counts in a later epoch.

**Tests.** `MarkerHolderScenarioTest.ordererThatNoStoppedPeerCanConfirmAsksForAVouch` and `ordererWithProvisionalMarkersAtAMissedUpdate*`.

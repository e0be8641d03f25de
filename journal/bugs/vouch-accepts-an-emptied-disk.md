# A plain vouch accepted an emptied disk

**Found by** a model, in the project's list of limits.

**Symptom.** The orderers start without their volumes, and the peers with blocks or markers are down. A mistaken `vouch` starts a second chain.

**Cause.** An emptied `data/` looked like the first one, for which a vouch is legitimate.

**Fix.** At its first catch-up, an orderer creates `has-run` beside `data/`. An empty `data/` beside that file counts as a [copy](vouch-accepts-a-copy.md).

**What stays.** A false vouch for a snapshot, or for a node directory that was recreated too; `restored-nodes.pml` with `FALSE_VOUCH` has the first. A false `--continue-from-peers` gives up the absent nodes' blocks, which is what it states.
It also allows [forged blocks of 0.2.0](orderer-trusts-too-few-signers.md) under the four conditions of `forged-history.pml`; requiring a quorum there would end some correct ledgers for good.

**Tests.** `RestoredMarkersScenarioTest.emptiedDiskRefusesAVouch*`. The model fails under `VOUCH_ACCEPTS_EMPTY`.

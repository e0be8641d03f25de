# Empty orderers without `has-run` replaced confirmed blocks

**Found by** a tester, which is a model, on real processes.

**Symptom.** All orderers start empty, in directories from a backup without `has-run`. The restored peers' ledgers end with an update, and a later peer with further blocks is down. The orderers became ready without a vouch.

**Cause.** Only that file told a replaced disk from a first one, and the fetched update began an epoch that looked new. The model never had this exception.

**Fix.** The stamp records that a disk started empty. An orderer of the genesis, or of the previous configuration, that finds blocks but none of its markers then waits with `copied_network`.
My first version took every disk without a verified time for empty. By reading, intact data of 0.1.0 would then have needed a vouch.

**The wait that it adds.** Such orderers need `vouch --continue-from-peers`, as they did with the file.

**Tests.** `AddedPeerRestoreScenarioTest.emptyFoundersWait*`; `restored-nodes.pml` fails under `EMPTY_DISK_IS_NEW`.

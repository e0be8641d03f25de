# After all orderers were restored, one could enter an epoch without a rejoin

**Found** by adding the case that `rejoin-epochs.pml` had omitted: all orderers answer, but not all peers. It was not shown on real processes.

1. Orderer X misses the vote on an update that replaces its marker holders. It fetches the update, and votes in the new epoch.
2. All orderers return to disks from before the update, and X reaches no peer that has it. Its former holders confirm its disk, which is right for the old epoch.
3. All orderers answer X, and none shows the update. X takes every later decision of that epoch for one that was made after its start.
4. X fetches the update. It enters the new epoch as a continuation, and has forgotten its vote there. With one more orderer that never had that vote, it can decide a second block.

**Cause.** The answers of orderers that are themselves rejoining do not show which decisions exist. The rule knew that after a vouch, but not here.

**Fix.** If a peer is silent and too few established orderers have answered the fence, the query that follows a vouch follows it too, in both plugins. No message is new.
My first fix ran it also when all peers had answered. An update in a new network's first 200 ms then did not count as fresh,
and `nextEpochStartsWithoutAStoppedOrdererAndAdmitsANewOne` failed.

**Rejected.** No continuation after any survey with a silent peer: an update weeks later would then need all orderers.

| `rejoin-epochs.pml` with `RESTORE_ALL`, 3 orderers, a replaced holder | Result |
|---|---|
| Without the query (`NO_RESTART_QUERY`) | Violated, after 13,263,796 states |
| With it | Holds, 29,046,610 states |

**Tests,** both seen failing: `answersOfRejoiningOrderersDoNotMakeADecisionFresh` in `ScriptedRejoinTest` and `RejoinGateTest`.

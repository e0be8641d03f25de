# A vote could stand for batches that were not synced

**Found by** a model, by reading `Voter.castVote`.

**Cause.** While 4,096 votes wait for markers, a `bft` replica drops further ones. It then also omitted the wait for that entry's batches. A later vote stands for its ancestors too, and waited only for its own batches and for earlier waits.
So it could leave up to 30 ms before the ancestor's batches were durable.

**Fix.** The wait is queued for a dropped vote too.

**Tests.** `ScriptedPeerTest.batchesOfADroppedPrepareVoteAreSyncedBeforeThoseOfTheNext`. The leader's wait had no test, and was right: `ClusterScenarioTest.proposalWaitsUntilTheLeadersBatchesAreDurable`.

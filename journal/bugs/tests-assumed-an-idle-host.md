# Three tests assumed an idle host

**Found by** a model, which read the recent tests for races and then injected each suspected delay. None of the three had failed in CI.

| Test | Cause | Fails with | Fix |
|---|---|---|---|
| `OrdererFaultTest.peerThatKnowsOfGivenUpBlocksHaltsAtTheirReplacement` | It assumed one block per operation. A slow client resubmits, so the discarded chain can be two blocks longer than the new one, and the peer never compares its known head | Four more blocks before the loss: no halt in 4 minutes | It commits up to the peer's `known_height`. With no resubmission, that is two operations, as before |
| `HistoricalStateTest.readsIntegersAndRangesAtEveryHeightAsTheyWereThen` | A request is refused after 500 ms of real time, and the test did not repeat it | Stalls of 510 ms at the budget's check | None. Repeating a refused request was undone, since a reviewing model found that less strict |
| `PageSourceTest` | It allowed five refusals, also those after a budget of real time | Budgets divided by 33: 4 of 4 runs | None. Counting only the refusals within 500 ms was undone, since a reviewing model showed that it would hide a reduction that loses its progress |

The first passes with the same injection after its fix. The product's behavior is unchanged.

**Without result.** Tests of 18 classes with real threads ran 3 to 60 times, in up to seven JVMs on three cores, and none failed.
The other report tests passed with budgets of 15 ms instead of 500 ms. Stalls at the rollback's check did not fail
`PageSourceTest`, whose refusals come from the budgets of a page and of the search for deletions.

**Left.** `PeerNodeTest.peerThatMissedItsRemovalReportsIt` has a limit of 20 s for a timeout of 5 s. It passed 10 of 10 of those runs.

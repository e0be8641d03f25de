# Checks that had been loosened

A developer (a model) restored each, to see what fails.

| Check | What failed | Result |
|---|---|---|
| `RecoveryTest` at a random flush offset | At the highest offset, only `startReportsAFailureThatTheStoreThrowsAgainAtClose`. It needs a start that replays a block, and the flush leaves none. | The peer was right. The power losses now also run with seeded random offsets. |
| `SharedOverloadTest`: under 1% late with a cold validator | 1.8% with 14 clients, 1.6% with 1,008 | The limit's half-life is 1 s instead of 1.5 s, which gives 0.6% and 0.9%. A lower maximum gradient changed nothing. A slow moment now lowers the limit sooner; the simulated tests pass, and no real load was measured. |
| A chaos audit without reverting damage | In two runs of 10 rounds, the audit rightly reported an orderer's old header and a page of a reference run. A node finds damage only when it reads it. | The run now waits until every peer serves every block, and reverts nothing in their block logs. One peer for each block had been enough. Later, orderers and peers began to search their old headers and reference runs after each start, and the run now reverts nothing. It waits for those repairs up to its recovery timeout. Without the searches, two runs of 10 rounds with only `damaged-file` passed all the same, so few seeds hit such damage. |
| `ConsoleTest` and `NodeTests` without their tools | They were skipped. | They fail under `WUHOLLOW_REQUIRE_ALL_CHECKS`. |
| `DeliverySimulationTest` on further seeds | Of seeds 4 to 25, seed 20: a peer has 40 connections, against fewer than 40. | Open, and expected to fail. A node allows thousands. A seed takes over 10 s on a busy machine, so the default stays at three. |

A second reviewer (a model) compared the fault tests and models with release 0.2.0, and restored these.

| Check | What failed | Result |
|---|---|---|
| A chaos run's first read finds each block at some peer. It had gained retries. | Nothing | Restored, beside the wait for every peer |
| `restart-markers.pml` with 3 recorders and 4 readers | Nothing | Restored |
| `RestartTest` with one vouch instead of two | Ordering does not resume. | Not restored: the cost of [bug-lying-marker-holders](bugs/lying-marker-holders.md). The old counts allow a fork in the model. |
| `WarmUpTest` with a single orderer and no running peer | The orderer waits for its marker peers, and creates no cache. | Not restored: the cost of [bug-restored-orderers-fork](bugs/restored-orderers-fork.md). `OrdererNodeTest`, `OversizedFetchResponseTest` and `MembershipPartitionTest` also start marker peers now. |

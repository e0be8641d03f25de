# Restored orderers signed a second chain

A tester (a model) restored orderers from a backup while every peer kept running. They signed new blocks at confirmed
heights: a single orderer, all but one under either plugin, one with its site's peers, and one after `vouch`.

**Cause.** The peers' markers could permit a vote but never forbid one, and nothing read the peers' headers.

**Fix.** `RejoinGuard` holds every path but the normal one until the marker peers have answered and the store has reached
the highest verified head of the peers. A disk that the peers' markers do not confirm needs all peers. `BlockFinalizer` signs nothing below such a head
on any path. `PeerBlockFetcher` supplies the blocks, so the ledger continues; `vouch --continue-from-peers` covers absent
nodes and empty disks. `restored-orderers.pml` was written before the code, and first ran after it.

| Option | Verdict |
|---|---|
| Compare only heights, without fetching | A block is delivered before its fsync, so every power loss would halt. |
| Pass the head's decision to the plugins as a floor | A head inside a split decision does not identify it, and nothing would continue. |
| Always wait for the blocks | One member could show a header and withhold its block. Intact disks now vote after 15 s, and still sign only toward that header. |
| No markers for a single orderer, which waits for all peers | Safe, but any dead peer would halt every restart. |

I expected `bft` to continue from blocks without a lock once votes for an old base were accepted. Four orderers still
stalled, because `ViewState.advance` removed those votes again. And the operator's statement first ended with its epoch, so an orderer
that fetched a configuration block waited again; only a run on real processes showed that.

**What no protocol can fix.** Let every reachable node that knew of a block, by the block or by a marker, be restored. Their
states and messages then equal those of a run in which the block never existed and the absent nodes crashed. The promises
require progress in that run, so the same steps fork this one. The model shows it as `PROTECT_SILENT_PEERS`.
A single orderer likewise cannot both order with a minority of its holders and restart safely with only the others.

**Cost.** A new network and a restart of all orderers wait for their marker peers, and 5 s more if any peer is down. A single
orderer waits for the peers' fsyncs in each decision, and stops while over half of its holders are down. Each start
contacts every peer. I did not measure the added latency.

**Tests.** `RestartScenarioTest` (`restoredOrderers*`, `emptyDisks*`, `vouchedOrderers*`, `peerThatAnswersLate*`), and
`OrdererFaultTest.orderersContinueFromThePeersBlocks`.

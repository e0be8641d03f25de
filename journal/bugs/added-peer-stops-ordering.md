# With one member down, adding a peer stopped all ordering

**Found by** a tester, which is a model, on real processes under both plugins.

**Symptom.** One of four members is down, and another adds a peer (`raft`) or two (`bft`). `config submit` succeeds, and nothing commits until the new peers have started and caught up.

**Cause.** An added peer counts as a marker holder from the update on, but cannot run before it. Under `raft`, an orderer chose peer number `ID % count` of each other member,
so the new peer replaced a running one. Under `bft`, three own peers need two acknowledgements. `config submit` checked only the orderers.

**Fix.** From rules version 5, an orderer chooses among the peers of the genesis and those that are older than itself, or else the oldest. The choice must not change
within an epoch, since a former holder's stale marker would confirm an old disk; so it waits for the activation. For every other change of holders, `config submit` asks the nodes,
and refuses if a quorum can vote now but could not afterwards (`MarkerHolderCheck`). `MarkerQuorums` moved to `core` for that.
My first check compared only node IDs. Another tester then stopped ordering with `move-node`, so a moved node now counts as stopped after the update.

**Cost.** In a network whose members grew from one peer each, all orderers keep using the first ones. The check can delay a submission by 5 s if a node is silent, and a refusal takes 15 s.

**What stays.** An update that stops the votes even with all nodes running, such as the replacement of a network's only peer, is accepted. Ordering then waits for the new peer.

**Tests.** `MarkerQuorumsTest.addedPeerReplacesNoForeignHolderFromRulesVersion5`, `MarkerHolderCheckTest`.

# Restored orderers replaced the blocks of a peer that was added after their backup

**Found by** a tester, which is a model, on real processes.

**Symptom.** All founding nodes are backed up, an update adds a peer, and height 8 is confirmed. The founders are restored, without their markers.
The next transaction committed at height 3. That happened with the added peer down and listed in `updates.bin`, and also with it running, if
`updates.bin` was restored too.

**Cause.** "All peers have answered" meant the peers of the stored chain. And questions went only from orderers to peers, so a peer that the
orderer did not know had no way to speak.

**Fix.**

- The survey covers the latest known configuration. An orderer that lacks the block of a known update votes only if markers or its operator
  vouch for its disk (`update_block`). Waiting for the added peer alone was not enough: it can be empty too, while an added orderer has the blocks.
- My first version looked only at the orderer's own `updates.bin`, so with backups of mixed ages the uninformed orderers still formed a quorum. Peers and orderers now report
  their latest configuration number. `updates.bin` has no headers to prove it, so a claim counts only like that node's silence.
- A peer whose definition differs from the genesis asks each orderer every second for its configuration number, and sends what is missing
  (`UpdateAnnouncer`). The orderer takes that peer for a client of its member, so the call is open to members, and only signatures count.
  A current orderer accepts only the header of the update's own block, because the orderers named by an approved update that was never ordered could sign a later one.
- An announcement alone loses the race, since the known peers answer within milliseconds. `restored-nodes.pml` shows that as `NO_ANNOUNCEMENT_WAIT`.

**Rejected, by reading.** Announcing in the peers' head checks: an idle peer asks one orderer every few seconds, and most peers of a large member ask none.

**Cost.** An orderer that the others cannot confirm votes no earlier than 2 s after its start. That includes a new network and a single orderer; a restart
of a quorum took 1.5 s before. With blocks and without confirming markers it is 5 s. An added peer keeps a connection to each orderer, with one request per second.

**Narrowed.** With the added peer down and every `updates.bin` restored, the orderers still forked. Copies of all nodes are the likely way to get there, and the stamp shows them. So an orderer that is a copy or was emptied,
and of which no node has a marker, now waits for `vouch --continue-from-peers` (`copied_network`). That costs a vouch after every move of a whole network to other disks, which the tests of stored formats now give too.

**What stays.** `restored-nodes.pml` has the cases: a running node is a snapshot or has missed the update, or all look like a new network. Waiting there would make every restart of all orderers need an operator.
A [later member's peer](restored-orderers-refuse-later-member.md) has its own entry.

**Tests.** `AddedPeerRestoreScenarioTest`, `RestoredNetworkTest`, and `restored-nodes.pml` with `ADDED_PEER`. `orderersWaitAlthoughNoRunningNodeKnowsTheUpdate` is expected to fail.

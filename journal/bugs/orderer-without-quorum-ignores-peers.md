# Orderers that missed an update halted, although every peer held it

**Found by** a tester, which is a model, on real processes.

**Symptom.** Seven `raft` orderers were reduced to three while those three were cut off. After the removed ones were stopped, nothing committed, also after a restart.
And an orderer that was paused while the four others moved never caught up.

**Cause.** A running orderer did not ask the peers again when its quorum was missing. And it fetched from the peers only if the
stored configuration could form a quorum, although the peers had shown that it had ended.

**Fix.** The survey is repeated after 30 s in which the head does not move and the orderer is not current, or hears no quorum.
The [earlier fix](lagging-orderer-ignores-peers.md) needed a status of an orderer that is ahead, which a removed or replaced one never sends.
An orderer that knows a later configuration fetches from the peers at once. The signatures, witnesses and rejoin rules are unchanged,
and `restored-orderers.pml` already fetches without a quorum.

**Rejected.** A survey in every idle network would let a peer with a [discarded chain](discarded-chain-stops-orderers.md) stop healthy orderers.

**Cost.** Such a halt still lasts about 35 s. Each peer gets one question per 30 s of it. A peer with a discarded chain can stop an orderer that has lacked a quorum for that long.

**Test.** `MissedUpdateScenarioTest`: `bft` from seven to four, with and without a restart or a stopped orderer, and an orderer that reaches no other before it knows the updates.
On real processes, both of the tester's scenarios passed once, and so did the removal with a restart, which still halted with only the earlier fix.

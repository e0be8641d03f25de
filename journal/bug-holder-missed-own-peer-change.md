# A quorum of intact disks halted after one orderer missed a change of its own peers

**Found by** a tester, which is a model, on real processes under both plugins.

**Symptom.** Orderer H is down while its member adds or removes a peer. All nodes stop, and a bare quorum with H starts. H accepted its own disk,
but the others waited with `orderers` until the absent orderer returned or the operator vouched.

**Cause.** H confirmed its copies of their markers only if a read quorum of its own peers had markers, for each epoch since its start state.
A new peer has none, which made this a regression of [the confirmation by epoch](bug-ended-epoch-confirms-stored-markers.md). A removed peer never answers, which is older.

**Fix.** H also confirms them, for the current epoch alone, if all of these hold:

- The rule by which it [accepts its own disk](bug-missed-peer-replacement.md) shows that it has not voted since the change.
- A read quorum of its current own peers has answered, none with a later marker.
- A read quorum of foreign peers covers its start state, and no own peer refutes it.

The response has that epoch in the new field `missed_epoch`. Nothing is stored, and no file format changes.

**Rejected, by reading.** Raising `confirmed_epoch_count` would also confirm the earlier epoch, whose last `bft` marker only the removed peer may hold.
The foreign peers alone would miss a vote whose marker only the own peers or the orderers hold.

**Cost.** The limit in rejoin.md on suspended markers and restored holders now applies across such an update as across any other. Before, this case waited.
No model covers the rule.

**Open.** In a simulation, five of seven `bft` orderers still wait if two of them each missed the addition of an own peer. The first condition needs the other's confirmed marker.
Without that condition, `holderThatWasRestoredAcrossTheAdditionOfItsPeerAbstains` accepted an old disk. No other rule was tried.
`RestartScenarioTest.restartedQuorumResumesAlthoughTwoOrderersEachMissedTheAdditionOfAnOwnPeer` is expected to fail.

**Tests.** `RestartScenarioTest.restartedQuorumResumesAlthoughOneOrdererMissedTheReplacementOfItsPeers` and `RestoreAcrossUpdateTest.holderThat*`.
The two that expect an abstention fail without the first and the third condition, respectively.
On real processes, the tester's addition and removal passed under both plugins, and orderers restored across the addition still waited, in one run each.

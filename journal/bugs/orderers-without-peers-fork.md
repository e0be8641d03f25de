# Restored orderers of members without peers signed a second chain

A model predicted it by reading. In the simulator, four such orderers returned from backups while the only peer with the later
blocks was down, and decided another value at sequence 2.

**Cause.** They wrote no markers, and the answers of most peers stood in for the check of the disk.

**Fix.** Their votes wait for foreign peers, with the other orderers as the fallback. The usual `bft` write count of 2f + 1 would
have halted four members whenever one is down, so the two counts are exchanged where the read count is the lower.

**Cost.** Each decision of such an orderer waits for a round trip to other members' peers. With fewer than 2f + 1 members
that have peers, a lying one can still hide a marker. In return a bare quorum of them now resumes without an operator.

**Tests.** `MarkerHolderScenarioTest` (`*WithoutOwnPeers*`); `MAJORITY_REPLACES_MARKERS` in `restored-orderers.pml`.

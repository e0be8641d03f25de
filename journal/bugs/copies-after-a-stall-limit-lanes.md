# The copies after a stall limited correct lanes

**Found by.** A tester, which is a model, on separate machines.

**Symptom.** After a pause of 5 to 6 s, orderers logged `Limiting the lane` for all seven lanes.

**Cause.** The clients [resubmitted](stall-multiplies-bundles.md), and the copies counted as the waste of their lanes. A lane's allowance was a fixed second of the peak.
Some copies came from streams that had ended at the resumption. That was blamed on the orderers, but the client's transport closes a connection after 6 s of silence,
and the resumed orderer still reads the bundles from its socket.

**Fix.** After a gap between blocks, each lane may waste what the network would have carried in it. A submit stream outlasts 12 s of silence.

On [processes](../slow-orderers.md#processes), two of three runs limited a lane before, and none afterwards. On the reference setup, a pause of all orderers under 1,008 clients limited none.
After a power loss there, the lane of one cold orderer was still limited. A restarted orderer has seen no gap, and so allows no copies.

**Cost.** A faulty leader that stalls for 1 s at peak can then order about 12,000 more replays through each faulty lane. A client reconnects to an orderer 6 s later after a silent loss
of the connection, and uses the other orderers meanwhile.

**Test.** `LaneAllocatorWasteTest.copiesOfWhatWaitedForAStallLimitNoLane`, and `TransportTest.onlyAStreamThatToleratesAPauseOutlastsTheFirstUnansweredProbe`.

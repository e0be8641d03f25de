# A slow quorum replaced its leaders, and the throttle outlasted a restart

**Found by.** A developer, which is a model, in the logs of a power loss on separate machines.

**Symptom.** 20 s after the orderers had resumed, three leaders were replaced within 5 s, and each change stalled ordering. The throttle had been active before the first
bundle was admitted, and stayed so for 6 s. The slowest orderer refused 2,200 bundles a second.

**Cause.** Certification took 700 ms on the five cold orderers, so a decision exceeded the fixed limit of 1 s under any leader. The throttle took the lag of peers that were still
replaying for overload, started at its lowest rate, and grew by 15% a step. A full queue told clients to retry after 100 ms, whatever its length.

**Fix.** The limits grow with the quorum's round trip. The throttle does not start while nothing is ordered, and grows by 50% a step while the peers are idle. A full queue returns its wait as `retry_after_ms`.

**Cost.** Where a quorum's round trip exceeds 133 ms, a stalling leader lasts longer, at most 4 s.

**Test.** `StallAtPeakTest.keepsTheLeaderWhileABareQuorumIsSlowForEveryLeader` and `throttleEndsSoonAfterRestartedPeersHaveCaughtUp`, and `AdmissionTest.refusalOfAFullQueueDefersTheRetryByItsWait`.

# A slow peer spent its core on handshakes

**Found by.** A model, in a run of 240 members with one one-core peer each. The cause is from reading, from the logs of a second run, and from a [measurement of the search](../slow-peers-and-links.md#connections).

**Symptom.** Twelve peers fell behind for good. Their calls to dozens of other peers timed out.

**Cause.** A peer took 5 s without a commit for its own removal, and 10 s without a new block for an isolation, also while its own validation was the limit.
Both made it ask 92 nodes at once for configuration updates. The handshakes run on the event loop, which has priority over validation, and so prolonged the stall that had started them.
Calls that timed out lost their connections, and the next search preferred other nodes.

**Fix.** A peer with blocks in its pipeline is not stalled, and a commit renews its configuration's lease. A search runs at most 16 needed calls at once, and stops when it has enough.
A replay asks 5 peers instead of 24.

**Cost.** If the first nodes are silent, a search takes 0.5 s longer for each doubling of its calls.

**Test.** `MaintenanceLoopTest`, `SourceSearchTest`, `SynchronizerTest.peerThatOnlyCommitsItsBacklogDoesNotAskForUpdates`.

# An event stream with a silent peer looked idle

**Found by** a tester (a model), by reading.

**Cause.** After 3 s without a block, the stream cleared its failure, even if no peer answered its request for the head.

**Fix.** In that case `findFailure`, and so a gateway's checkpoint, names the peer.

**Cost.** None.

**Test.** `ScriptedNodeReaderTest.streamReportsASilentPeer`.

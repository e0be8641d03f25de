# Streams that waited for offline blocks stopped the others

**Found by** a tester, which is a model, on real processes. 64 consumers resumed at offline heights. A 65th, at an online height, got nothing. Each waiting stream opened ten TLS connections a second.

**Cause.** A source of blocks retried for as long as a stream waited for it, every 100 ms, and a gateway has 64 sources.

**Fix.** A source ends once it has asked every peer and one has said that the block is below its own. The stream asks again after 0.1 to 5 s, and holds nothing in between.

**Cost.** A stream continues up to 5 s after its block has returned.

**Test.** `ScriptedNodeReaderTest.streamsThatWaitForOfflineBlocksStopNoOtherStream`.

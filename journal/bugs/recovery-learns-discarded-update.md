# A recovering peer learned an update of a discarded chain

**Found by** a tester, which is a model, by reading. A test with real peers then showed it.

**Symptom.** After a fork was resolved, one node could serve the discarded chain's update with its header. An emptied peer adopted it and
wrote it to `updates.bin`, so it trusted the wrong nodes.

**Cause.** Only the block receiver applied [`halt-resolution`](discarded-chain-halts-peers.md). `Recovery` learns updates before the ledger opens.

**Fix.** `Recovery` reads that file too. An older update needs the word of an own peer, or of over a third of the members.

**Test.** `PeerNodeTest.emptiedPeerLearnsNoUpdateOfADiscardedChain`.

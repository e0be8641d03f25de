# A replica joined a discarded chain and the new one

**Found by** a tester, which is a model.

**Symptom.** After a recovery from older backups, a replica showed 3,007.00 for a balance of 28.00, and exited with 0. Event cursors behaved alike.

**Cause.** A position was a height, which both chains have.

**Fix.** A cursor has 16 hex digits of its block's hash. A stream compares them with that block or with the next one's link, and checks each later link. The replica stores its cursor, and also checks it at each start.

**Cost.** A cursor has a third part from rules version 5 on, since release 0.4.0 would refuse it. A program that splits cursors must allow for it. Earlier cursors, those of `state`, and a replica that 0.4.0 wrote last
are accepted unchecked. `EventCursor.equals` ignores the hash, so that loops until a height still end.

**Tests.** `ScriptedNodeReaderTest.cursorOfAnotherChainIsRefused` and `runningStreamEndsAtABlockOfAnotherChain`; `ReplicatorTest.refusesALedgerThatHasDiscardedItsBlocks` and `continuesAReplicaThatThePreviousReleaseHasWritten`.

**Open.** A cursor without a hash is the same text on both chains, so a stream that refused the discarded chain's would refuse the kept one's too. A record of the discarded heights at the peers would not tell them apart either.
The form that 0.4.0 accepts, two decimal numbers, has no room for a hash. After the activation, a consumer is exposed only until its next cursor. `cursorWithoutAHashFromADiscardedChainIsRefused` is expected to fail.

# A read's timeout named an arbitrary peer

Found by a tester (a model) as an intermittent test failure. With one peer recovering and the other down, the
message was either "the peer is recovering" or "io exception".

**Cause.** The reader alternates between the peers, and kept only the failure of its last attempt.

**Fix.** The message lists the last failure of each peer.

**Test.** `ScriptedNodeReaderTest.recoveringPeerWithACurrentLedgerServesOnlyReads`, unchanged.

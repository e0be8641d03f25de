# A bare `raft` quorum did not resume

Two testers (models) restarted an orderer of the default `raft` cluster while another was down.

**Cause.** With one own peer, a suspension needed few orderers, so a start needed more answers than a bare quorum has.

**Fix.** `raft` uses the same counts for any number of peers.

**Cost.** With f orderers and its only peer down, an orderer needs half of its foreign peers.

**Test.** `MarkerQuorumsTest.quorumsAreThoseOfTheModel`.

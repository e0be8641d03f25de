# One lagging own peer failed `proof export`

**Found by** a tester (a model), on real processes. One own peer was cut off and missed a rotation or an enrollment. The export
failed with "1 of the 2 required organizations signed", and named other members' peers.

**Cause.** An own peer relays the request for another member's signature, and checks the credential. After a denial, the reader selected
that member's highest peer, but kept the relay, whose second denial was final.

**Fix.** It also selects the highest own peer as the relay. Without one that has the client's height and configuration, it retries until its timeout.

**Cost.** One more round of head requests after a denied relay.

**Test.** `ScriptedNodeReaderTest.proofExportLeavesALaggingRelayThatDeniesTheIdentity`, which failed before. Both variants of the tester's script now pass.

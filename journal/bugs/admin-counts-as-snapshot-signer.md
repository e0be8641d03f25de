# One member could forge the snapshot of `fetch-snapshot`

**Found by** a model, whose new test passed unexpectedly: `PeerNode.fetchSnapshot` had staged the manifest of the test's one forging member.

**Cause.** The admin counted as a signer, although it verifies nothing. So the f members that may lie sufficed: one, in a network of up to five.
The first manifest with that count won, even if correct members were about to answer.

**Fix.** The admin only waives the signature of the own organization. More than a third of all organizations must sign.

**Cost.** `fetch-snapshot` needs a ready peer of one more member: of both others in a network of three.

**Test.** `SnapshotForkTest.adminDoesNotAcceptTheManifestOfOneMember`, seen failing. No forger ran as a separate process.

# A revoked identity's stream went on at a lagging peer

**Found by** a tester (a model), by reading. On real processes, with the second own peer cut off before a revocation,
`wuhollow events` printed 2 older events, and only then ended with the first peer's "is revoked".

**Cause.** A denial can come from a peer that missed the enrollment, so the stream tries the next peer. It took any block from
that one as proof that the denial was wrong.

**Fix.** After a denial, the stream takes a block only from a peer that has the client's height and configuration. The check of the
denial has raised that height to the denying peer's. A first version did so only after a denial whose head request succeeded, which a timeout would have bypassed.

**Cost.** One head request after a denial. If only lagging peers accept the identity, the stream waits for them.

**Limit.** A peer cannot enforce a revocation that it has not received. It [now refuses](cut-off-peer-serves-revoked-identity.md) after 5 s.

**Test.** `ScriptedNodeReaderTest.deniedStreamTakesNoBlockFromALaggingPeer`, which failed before.
The real case now prints no event.

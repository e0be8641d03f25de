# A slow peer kept a revoked identity's stream open

**Found by** a tester, which is a model, on real processes.

**Symptom.** One of a member's two peers was slow or paused. Streams of revoked identities then delivered new confidential amounts for up to 16.6 s, against a promise of 5.

**Cause.** Streams share their blocks, so only the gateway's own check ends one. The SDK reports a refusal only after it has asked all own peers, which took up to 3 s. The check gave up after 2 s,
and kept its last answer. An earlier fix had made the token's check fail closed, but not the identity's.

**Fix.** A stream writes events only after an acceptance that was asked for at most 2 s ago, and for at most 2 s. A refusal that outlasts the wait still counts, and ends the stream.

**Cost.** A stream sends only checkpoints while each query of its identity takes over 2 s.

**Test.** `PausedStreamRevocationTest`.

# A lagging peer ended the event stream of an enrolled identity

**Found by** a tester (a model), on real processes. One own peer was cut off and missed an enrollment. While the other restarted,
`events` exited with 1 and the gateway's stream ended with 403: "is not enrolled".

**Cause.** A stream [ignored the denial](reader-trusts-lagging-refusal.md) of a peer without the client's configuration, but not of one below its height.

**Fix.** A denial counts only under the rule of the other reads: the peer is ready, and has the client's configuration and height. It must also have the cursor's height.

**Cost.** While no such peer answers, the stream of a revoked identity retries instead of ending. Peers that know the revocation send it nothing.

**Test.** `AdminKeyRotationTest.refusalByAPeerBelowTheClientsHeightEndsNoEventStream`. It and the tester's script failed before, and pass now.

# A peer that missed its removal reports itself as a member

**Found by** two testers (models), on real processes. It is open.

**Symptom.** A peer is down during `remove-node`. After its start it is not ready, and its log names the removal, but `/status`
stays at `replaying` with `is_in_configuration: true`.

**Cause.** The field comes from the peer's ledger, and no node gives a removed peer the block that removes it.

**Failed attempt.** A stalled peer asked the others for their updates with `DescribeLedger`, and the test still failed. By reading,
the transport allows a removed node that method, but the peers' `AccessPolicy` refuses it. No time was left to test a change of that policy.

**Test.** `PeerNodeTest.peerThatMissedItsRemovalReportsIt`, an expected failure.

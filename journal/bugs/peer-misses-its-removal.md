# A peer that missed its removal reports itself as a member

**Found by** two testers (models), on real processes.

**Symptom.** A peer is down during `remove-node`. After its start it is not ready, and its log names the removal, but `/status`
stays at `replaying` with `is_in_configuration: true`.

**Cause.** The field comes from the peer's ledger, and no node gives a removed peer the block that removes it.

**Failed attempt.** A stalled peer asked the others for their updates with `DescribeLedger`, and the test still failed. By reading,
the transport allows a removed node that method, but the peers' `AccessPolicy` refuses it. A change of that policy failed too, since
`RecoveryService` has a third check.

**Fix.** A peer that is stalled for 5 s asks for updates. All three checks let a removed node call `DescribeLedger`, which gives it only the
updates and their headers. The status and the readiness follow the latest known configuration.

**Test.** `PeerNodeTest.peerThatMissedItsRemovalReportsIt`, which was an expected failure.

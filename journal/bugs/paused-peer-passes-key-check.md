# A paused peer passes the check for a new encryption key

Found by a tester, which is a model. `config submit` listed a key that the peer lacked, which then stayed unready.

**Cause.** Every failed probe counted as a stopped peer.

**Fix.** Only a closed port does, as in the check before an activation.

**Cost.** A peer on a host that is off blocks its member's rotation until the proposal removes it.

**Test.** `EncryptionKeyTest.failedCheckAfterAnUnsettledSubmissionIsNoRefusal`.

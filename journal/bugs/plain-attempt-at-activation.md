# An amount that is being ordered at the activation of secrets stayed readable

**Found by** a tester, which is a model. It found all 8 operations in flight in plain text beside their confidential commits: each twice as `CONTRACT_MISMATCH`, and once as `CANCELLED`.
It concerns the upgrade from release 0.3.0, and a contract upgrade that makes a parameter secret.

**Cause.** A block keeps invalid transactions. The first copy was at an orderer before the update, the SDK resubmits it, and the cancellation of its ID repeats its proposal.

A key rotation had the same effect: the invalid copy held the amount under the replaced key, which an earlier auditor has.

**Fix.** A configuration knows the last update that made a parameter secret or rotated a key. At such an update, each orderer drops its unordered bundles. A submission names its
configuration, so later copies are refused without decoding. The SDK does not send such a bundle again. It cancels its transactions, except those with a newly secret text: the contract's version has
voided them, so one that an own peer with the update has no verdict for can never commit.

A change in the SDK alone would not have saved the first copy, which reached a block for all 8.

Rerun on real processes with 8 callers: no block after the activation had a plain amount, none after a rotation had an outdated copy, and the slowest call took 1.1 s.

**What no fix can do.** The endorsers and orderers that got the transaction while its parameter was public have seen the text, and a faulty orderer can order it.

**Cost.** At such an update, every operation in flight takes a cancellation and a new attempt. Clients of 0.4.0 name no configuration, so their copies are still ordered. `SubmitRequest` has a further field.

**Tests.** `SecretArgumentTest`, `ConfigurationUpdateTest.bundlesFromBeforeAKeyRotationAreNotOrderedAfterIt`, `OrdererNodeTest.refusesABundleThatPredatesAKeyRotation`.

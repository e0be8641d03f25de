# An amount that is being ordered at the activation of secrets stays readable

**Open.** A tester, which is a model, found all 8 operations in flight in plain text beside their confidential commits: each twice as `CONTRACT_MISMATCH`, and once as `CANCELLED`.
It concerns the upgrade from release 0.3.0, and a contract upgrade that makes a parameter secret.

**Cause.** A block keeps invalid transactions. The first copy was at an orderer before the update, the SDK resubmits it, and the cancellation of its ID repeats its proposal.

**Considered, not built.** The SDK could drop such an attempt without a copy or a cancellation, once a peer at the update's height has no verdict for it. That saves the later copies, but not the first,
which reached a block for all 8. Only orderers could drop that one, and they would have to decode bundles, or be told a bundle's configuration.

**Test.** `SecretArgumentTest.operationThatIsBeingOrderedAtTheActivationLeavesNoText` is expected to fail.

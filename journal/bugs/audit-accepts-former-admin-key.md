# The audit accepted an admin's transaction under any former key

**Found** in the manual's own limits.

**Cause.** A transaction can be ordered after its admin key's replacement, so the audit kept every key for good.

**Fix.** An endorser accepts only an expiry height within one window of its own height, so a replaced key now counts
for that window. A proof's verifier no longer accepts a key that was listed only after the transaction.

**Cost.** Two more fields in a checkpoint. Earlier checkpoints stay readable.

**Not changed.**

| Limit | Why |
|---|---|
| Validators check no client signature | The creator's organization endorses every transaction, so it can forge only its own clients' calls. The audit and proofs check them. |
| Removed keys can sign a proof under their old configuration | A verifier that knows only the genesis hash cannot tell such a file from one that was exported before the removal. |

`ProofVerifierTest.refusesAStatementThatARemovedPeerSignedUnderItsLastConfiguration` is expected to fail for the second. Its file has the form of a true proof from before the removal, which must stay valid,
and the verifier has no other input. A signed time would be signed by the same keys.

**Changed since.** A statement names its block's configuration, so a proof [takes only the admin key in force there](proof-claims-too-much.md) (`ReplacedAdminKeyTest`). From rules version 4, its signers run an installed contract's `checkEffects`.

**Test.** `AdminKeyHistoryTest`.

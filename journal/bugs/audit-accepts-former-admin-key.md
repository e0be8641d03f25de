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
| A proof accepts an admin key that was replaced before the transaction | The file has no heights of updates. Not attempted. |
| A proof does not run an installed contract's `checkEffects` | Not attempted: it needs a child process that other members' requests can occupy. The proven fact, that the transaction is valid, holds. |

**Test.** `AdminKeyHistoryTest`.

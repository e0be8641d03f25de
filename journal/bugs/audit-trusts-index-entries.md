# The audit passed false entries in report indexes and lookup tables

**Found by** a model, by reading. `IndexAuditTest` had it as an expected failure.

**Symptom.** A peer passed with a false total, a missing term, or a lookup table that hides a decision, if the checksums were right.

**Cause.** The audit had no second implementation of those files. The filter and the key order of a reference run had the same gap.

**Fix.** The package `audit.index` follows the replay.

| Index | Comparison | Memory |
|---|---|---|
| Totals, invariants | A sum of all amounts, each weighted by the hash of its name and position | One number per balance key |
| Terms | The stored postings include the expected ones. Equality would be wrong, since a scan spans several heights. | Hashes in temporary files, compared in partitions |
| Invariant monitor | No listed block changes a sum | The ranges |
| Duplicate index | Each ID and reference is probed as the peer probes it. Subjects, references, the floor position and the expiry bounds are compared with the replay. | One generation |
| Reference run | The filter is recomputed line by line | Constant |

The audit's decoder of grain records accepted units, flags, tolerances and a bank ID of 0 that the contract cannot decode. It would then have
blamed the peer for leaving such a record out, so it now refuses them too.

**Not compared.** Totals and invariants that begin below a checkpoint, and the indexes of earlier releases or other bundled contracts. Each gets a warning;
a failure would reject good ledgers. None of these was attempted. The block summary and the request hashes came [later](audit-skips-summary-and-request-hashes.md).

**Cost.** Each changed receipt is decoded twice more on the replay's thread, and each index of terms or invariants costs a scan of the state. Not measured.

**Tests.** `ReportIndexAuditTest`, `IndexAuditTest` and `ReferenceIndexAuditTest.filterThatHidesAHolderFails`: 14 cases failed with the previous audit.
The expected failure was itself wrong: it wrote a run without a manifest, which no peer reads and a power loss can leave. Its replacement, of the same name,
adds that false total to an index that the peer built. The fixture of `ReferenceIndexAuditTest` now writes its holder's filter bits.

**On real processes.** Networks of 0.1.0 and of 0.2.0 with 100,000 keys passed before and after their upgrade: running, from a checkpoint, as a backup and
stopped. One also passed with a peer from a snapshot. They were too small to seal a run of totals, so only the tests cover those.

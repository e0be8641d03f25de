# Without its first height and its oldest headers, an orderer kept a damaged segment

**Found by** the developer, a model, who added [the stored first height](damaged-header-stays.md).

**Symptom.** The damaged segment of `headers/`, which fails the audit, stayed until the next pruning.

**Cause.** Nothing showed the pruning point, so pruned blocks counted as retained. The scrubber waited for copies that no orderer had.

**Fix.** The first height rises past the oldest blocks if their headers are lost, no repaired copy exists, the peers have committed them as pruning
requires, and every other orderer reports them pruned. It stops at the first intact header, so a false report deletes nothing readable.

**Cost.** The damage stays while an orderer has not reported since the start, and at a single orderer, which repairs no damage.

**Tests.** `RecoveryTest.lostHeadersThat*`.
On real processes, the audit failed without the fix and passed with it, in one run each.

# A load-out that lost a race was told a weight 1,000 times too large

**Found** by a tester (a model), on real processes: "adding -100000 must give at least 0" for 100 lb.

**Cause.** The SDK describes a flag without the contract, and quoted the stored integer, which is in thousandths.

**Fix.** The message names the key and quotes no amount. The contract's `RecordFormatter` could word it, but the SDK does not depend on contracts.

**Test.** `DeltaDescriptionTest`.

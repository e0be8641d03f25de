# A repeat was refused after 0.2.0 had lowered both byte limits

**Found by** a tester (a model), by reading. It is a remainder of [this bug](repeat-exceeds-lowered-limit.md).

**Cause.** A repeat was limited to half a bundle, and a bundle's limit counts only earlier limits of rules version 3. But a repeat is never
ordered, and a request to a peer may have 16 MiB, eight times the highest possible `max_transaction_bytes`.

**Fix.** The limit for the look-up is the highest of any configuration so far. Validation is unchanged.

**Rerun** on real processes: 0.2.0 rejected a call of 20,000 bytes, lowered both limits to their minimum, and was upgraded. Before, the repeat
exited with 2. Now it gets the recorded rejection, and the same call under a new reference exits with 2.

**Cost.** The peer, instead of the SDK, refuses such a new call.

**Test.** `CallBatchTest.decodesARepeatThatExceedsLimitsLoweredUnderRulesVersion2`, which failed before.

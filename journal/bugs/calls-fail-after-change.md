# Calls failed after a lowered limit, a long outage or a key rotation

**Found by** a tester (a model).

**Symptom.** After `max_bundle_transactions` fell, operations in flight stayed unresolved. A query that waited over 5
minutes failed with "synchronize the clocks". A reader kept a rotated admin key.

**Cause.** Each repeated a request that it had built once: all cancellations of a bundle, the timestamp, the credential.

**Fix.** Each try splits cancellations by the current limits, and takes the current time. A reader that is denied reads
the admin key again.

**Cost.** None.

**Tests.** `CallCompletionTest`, `ScriptedNodeReaderTest.followsARotatedAdminKey`.

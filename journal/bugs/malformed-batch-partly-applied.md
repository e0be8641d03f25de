# A batch with a malformed option was partly applied

**Found by** a tester (a model): with an empty `idempotency_key` or a `min_height` of `abc` in one item, the batch got 200 and its other
deposit committed, although a batch with a malformed item is to be refused as a whole.

**Cause.** These two fields were validated only when their item started.

**Fix.** The parser validates them, before any item starts. What depends on the ledger or on a token remains a result of its item.

**Cost.** None.

**Test.** `BatchItemTest.ambiguousBatchIsRefused`.

# `daily_position` reported progress instead of an offline block

**Found by.** A tester, which is a model.

**Symptom.** After an upgrade with an offline segment, two of three calls timed out with "building the index: waiting for the builder".

**Cause.** `LazyIndex` reported a build's failure once. The next request started the same build and reported its progress,
and a timeout shows the last response.

**Fix.** The failure stays the response during the retries, until one succeeds or the first online block changes.

**Cost.** None.

**Test.** `ContractIndexesTest.everyCallNamesTheOfflineBlockUntilItIsOnline`.

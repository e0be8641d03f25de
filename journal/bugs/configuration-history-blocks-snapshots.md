# A long configuration history prevented snapshots

**Found by.** A tester, which is a model.

**Symptom.** `backup` and `fetch-snapshot` failed once the updates exceeded 1/128 of the heap.

**Cause.** A manifest holds every update, and they counted against the limit that protects from liars.

**Fix.** The updates that the requester has verified itself no longer count.

**Cost.** A liar's manifest can be larger by that much. The transport's limit of 64 MiB remains.

**Test.** `ManifestCollectorTest.knownUpdatesDoNotCountAgainstTheManifestLimit`.

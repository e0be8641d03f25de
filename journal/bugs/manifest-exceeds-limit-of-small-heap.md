# A long expiry window could make a snapshot's manifest too large

**Found by** a tester, which is a model, by reading. It was confirmed by encoding such a manifest, and not on real processes.

**Cause.** A peer with a heap of up to 512 MiB accepts a manifest of 4 MiB. A window of 100,000 blocks takes up to 4.1 MB, which left room for the chunk hashes of only 2.7 GiB of state.

**Fix.** The least limit is 5 MiB, which leaves room for 32 GiB.

**Cost.** Each lying member can make such a peer hold 1 MiB more during a snapshot.

**Test.** `ManifestCollectorTest.smallestLimitHoldsTheLongestWindowAndALargeState`.

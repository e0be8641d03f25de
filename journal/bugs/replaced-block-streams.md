# Replaced block streams left their reads queued

**Found by** a tester (a model): one member's peer opened `Deliver` streams from an old block, each replacing the one
before. The victims, with heaps of 256 MiB, exited with `OutOfMemoryError` in about 70 s. Orderers leaked in the same way.

**Cause.** The queue of history reads relied on the stream limits for its bound, at one read per subscriber. A replaced or
cancelled subscriber left the count, but its read stayed queued, kept the call's state, and later used up the shared rate.

**Fix.** Every way in which a subscription ends also removes its read, in `BlockPublisher` and in `DeliveryEndpoint`.
Skipping a dead read when its turn comes would have saved the rate, but not bounded the queue behind a slow disk.

**Cost.** None that we know of.

**Tests.** `BlockPublisherTest` (1,001 reads before, 1 now) and `DeliveryEndpointTest` (101 before, at most 2 now).

# Closing a Ratis server could hang for ever

Found by a tester (a model). It read this in Ratis's source, and a test then hung there. A server is closed at
each configuration update, in a catch-up and at a stop.

**Cause.** Ratis joins its cache eviction thread while it holds the log's write lock, for which that thread
waits uninterruptibly.

**Fix.** `RatisServer.close` stops that thread first. Turning eviction off instead would have kept every
unpurged entry in the heap.

**Cost.** One more private member of Ratis is used by reflection.

**Test.** `RatisServerTest.closeEndsWhileTheCacheEvictionWaitsForTheLog`.

# Small responses could have 64 MiB

**Found by** a model that reviewed the use of direct memory; see [library-review.md](../library-review.md).

**Cause.** One limit, sized for a block, applied to every response. A faulty node could thus make each request for its head, a marker,
a description or a list of summaries buffer 64 MiB, and nodes ask many sources at once.

**Fix.** `ResponseSizeLimits` gives these types limits of 1 to 17 MiB, above what a correct node sends, for every caller of the transport.
The cache of accepted certificates now keeps digests, since it too was bounded only in count.

The limits are per response. [A later fix](direct-memory-in-a-small-heap.md) bounds all of them together.

**Cost.** None.

**Test.** `TransportTest.headCannotBeAsLargeAsABlock`.

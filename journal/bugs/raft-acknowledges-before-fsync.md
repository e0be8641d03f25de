# A `raft` follower counted replaced entries as durable

Found by a tester (a model). It read in Ratis's source that the flush index falls only when the log writer
runs a truncation. A test of that lead also showed an append that was acknowledged before its fsync. Neither
was seen on real processes: a loss needs a leader change, a slow disk and a power loss together.

**Cause.** Until its first fsync after a truncation, Ratis 3.3.0 keeps two copies of the old log's durable
end. One is its flush index. By the other it confirms writes at once, and it skips the fsync if another write
is queued.

**Fix.** The replica's thread waits until an append that replaces entries is durable. Nothing reads the flush
index or queues a write meanwhile. Capping the flush index would have left the early acknowledgement.

**Cost.** A follower with conflicting entries handles no message for three fsyncs, once per leader change.

**Test.** `RatisServerTest`: `replacingEntryIsAcknowledgedOnlyAfterItsFsync` and
`replacingEntriesCountAsDurableOnlyOnceTheyAreWritten`.

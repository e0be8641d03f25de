# An orderer's damaged old header failed every audit

**Found by.** The chaos runs. They hid it by reverting unread damage before their audit.

**Cause.** Nobody reads an old header of an orderer, so its damage was not found. If it was, the copy went to `repaired/`, and the damaged record stayed in
`headers/`, which the audit reads.

**Fix.** After a start, `HeaderScrubber` reads the sealed segments in the background and reports damage to the existing repair. Once each damaged
block of a segment has a copy, it rewrites the segment. It drops the records of pruned blocks, which no orderer may have.
A tester (a model) found that the first version missed a damaged file header, which no read checks. It also found that damaged records of pruned blocks
counted as retained at a start, so the scrubber waited for blocks that nobody had.

**A failed attempt** at that gave a damaged record its predecessor's payload index. Another tester (a model) showed that retained blocks then counted
as pruned, and were discarded, even ones that only one member had committed. A damaged record now takes its successor's index, so a block counts as
pruned only if that is certain. If the damage spanned the oldest retained block, the scrubber still waited for pruned ones, and the audit failed.

**The stored first height** ends that. `prune` makes `data/first_height` durable before it raises the height in memory, from which the scrubber deletes too.
A start deletes the file if it is above the head or the header log is reset, since blocks below it are then stored again. A start also deletes the
header segments below it: a power loss between the scrubber's rewrite and its deletion had left the damaged segment, which it never read again.
An absent or damaged file counts no block as pruned. The derived height is then stored about 5 s after the start, once the peers have committed it.
If the headers are damaged before that, nothing shows the pruning point, so the orderer keeps every block that may be retained, as before.

**Rejected.** Pruning up to the damage deletes intact blocks. Letting the audit read `repaired/` still leaves unread damage.

**Cost.** One read of the retained headers per start, and a pause of the event loop for the rewrite of at most 4 MiB by default. Neither was measured.
Pruning takes two more fsyncs, and needs one free block on the disk. A single orderer has no source for the copy, and keeps the damage.

**Tests.** `RecoveryTest` (`damagedHeaderThatNobodyReads*`, `damagedFileHeader*`, `retainedBlocksWithDamagedRecords*`, `damagedRecordsOfPruned*`, `*FirstHeight*`, `firstHeight*` and `powerLossAtEachStep*`).
On real processes, the audit failed after a truncation of the first segment, and now passes, also for a directory that 0.2.0 had pruned.

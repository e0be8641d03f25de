# A forged adjustment falsified earlier stocks

**Found** by the project's own review.

**Cause.** Reports took the replaced stock from the return value of `adjust_stock`, which a warehouse and two others can forge.

**Fix.** Under rules version 3 a key can have read bounds, which both validators check. An endorser states in them each integer that
a write replaces. Reports use only that, and refuse a position from before a replacement or deletion without it.
Stored adjustments of versions 1 and 2 have no bounds, and at first kept their return value; the audit now checks it, and not only the event.

**Rejected** on paper: a read plus a delta. Events and the console's review would lose the new stock, and a JAR with the old code would have its reports refused.

**Stored adjustments**, fixed later. The replaced stock is the key's previous write, or its initial value, plus the deltas since, and validators checked all of those.
The totals index reads the blocks in order anyway, so `ReplacedIntegers` follows each balance there, and stores the replaced integer of each write without bounds.
No report reads a return value any more, and the stored adjustments of a grain JAR are no longer refused. Rejected on paper: a backward search from each
adjustment, which reads the block log once for each balance.

**Cost.** Up to 20 bytes for each replaced integer, and one rebuild of the report indexes. A report from before a stored adjustment needs the totals index,
and the blocks back to the balance's previous write, or all blocks and `initial-state.bin`. A peer without them refuses.

**Tests.** `EarlierHistoryTest`, `ReadBoundsTest`, `ReplacedIntegersTest`.

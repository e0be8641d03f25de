# A forged adjustment falsified earlier stocks

**Found** by the project's own review.

**Cause.** Reports took the replaced stock from the return value of `adjust_stock`, which a warehouse and two others can forge.

**Fix.** Under rules version 3 a key can have read bounds, which both validators check. An endorser states in them each integer that
a write replaces. Reports use only that, and refuse a position from before a replacement or deletion without it.
Stored adjustments of versions 1 and 2 have no bounds, and keep their return value; the audit now checks it, and not only the event.

**Rejected** on paper: a read plus a delta. Events and the console's review would lose the new stock, and a JAR with the old code would have its reports refused.

**Cost.** Up to 20 bytes for each replaced integer, and one rebuild of the report indexes. A JAR has a version above 2, so its stored adjustments count as unchecked.

**Tests.** `EarlierHistoryTest`, `ReadBoundsTest`.

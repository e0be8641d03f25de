# A forged shortfall showed only after the next scan

**Found** by the project's own review. A warehouse and two others wrote receipts without grain. Reports showed the shortfall
an hour later or more, and then at earlier heights too.

**Cause.** The sum of receipts less stock came from a timed scan, on the assumption that no transaction changes it.

**Fix.** The index follows every block, and stores each change of a sum with its height. A block lacks the values that it
replaces, so `InvariantTracker` reads them from the snapshot of the previous use, which it keeps for 30 idle minutes. Below the
scan, `InvariantRollback` reads them from their blocks. This also replaces the timer and the special cases for contract versions.

Rejected on paper: a second copy of all quantities (40 million entries); summing a stock for each page (0.3 s a stock, and a
page can have 100); block reads alone (one per transaction, too slow at 12,000 a second).

**Cost.** Two state reads per changed receipt since the last report. A held snapshot keeps replaced files on disk.
After a restart or 30 idle minutes a report waits for a scan. Below the scan it needs one block read per later change, and those blocks.
In one run on a busy machine, with 200,000 preloaded keys and 1,200 transactions a second, a daily position 1,700 blocks back took 4 s at a peer whose
index covered that height, and 148 s at one that had to roll back. Both equalled the answer given at the time.

**Tests.** `ContractIndexesTest.invariantShowsAForgedChangeAtOnce`, `ForgedHistoryTest`.

A [forged adjustment](forged-adjustment.md) was fixed later.

**Caused by this fix:** [shortfalls needed offline blocks](shortfall-needs-offline-blocks.md).

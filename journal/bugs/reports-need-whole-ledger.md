# Two fixes made plain reports need the whole ledger

**Found** by a tester (a model), on real processes.

- A peer whose oldest segment was offline refused every `daily_position`. Running one beforehand did not help, since a restart lost the unsealed totals.
- A report at a height that looked up an absent key read all later blocks, again after each restart. So did the `receipt` report, which proofs use, for a
  receipt with a memo and the ticket `A-007`: 2.3 s below 31 MB of blocks on a busy machine, against under 0.1 s in 0.2.0.

**Cause.** The fixes for [step-backs](daily-position-after-step-back.md) and [deleted records](deleted-record-missing-at-earlier-heights.md)
must rule out a rare event, and only the blocks recorded it.

**Fix.** `BlockSummarizer` reads each block in the background and stores the highest time that stepped back, and each contract's last deletion.
Totals start at the first online block if the summary bounds the earlier ones. The search for deletions skips what the summary rules out.

Rejected on paper: building the totals ahead on every peer, which would occupy the only index builder for hours; taking deletions from the
commit's changes, which keep only a key's last change in a block.

**Cost.** Up to a tenth of a core on every peer, and a small file each minute. Its effect on peak throughput was not measured. Blocks that went offline
under 0.2.0 must come online once, since nothing else records their times. Below a real deletion, the search still reads every block.

**Tests.** `ContractIndexesTest.totalsOfLaterDaysNeedNoOfflineBlock` and `totalsAreRefusedUpToTheTimeOfAnOfflineStepBack`,
`ForgedHistoryTest.summarySparesTheBlocksAboveTheLastDeletion`.

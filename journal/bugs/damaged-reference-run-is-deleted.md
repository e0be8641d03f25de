# One damaged page deleted a whole reference run

**Found by** a tester, which is a model, by reading.

**Symptom.** A start verifies each run of the reference index, and deleted one with a damaged page. An organization's only peer then was not ready,
and endorsed no reference, until enough members had those blocks online again. One failed read had the same effect.

**Cause.** Damage was repaired as a gap, so the intact pages were deleted before another copy existed.

**Fix.** The run stays in use. A search probes around damaged pages, and is refused only if its key can be on one. `RunRepair` rewrites the run from its own
holders if they are readable, and otherwise builds the span in a staging directory. The result is renamed over the run. A file that cannot be opened stays,
and is retried, until other runs cover its span.

**Rejected.** Adding the rebuilt parts beside the run: a run whose span another contains counts as redundant, and is deleted.

**A damaged header** at first still made the span a gap: only the header names the run's owner and its holder count, and a wrong guess of either could report a
used reference as unused. A run now ends in a copy of its header. The copy is shorter than a page, which release 0.3.0 ignores, so the format keeps its version.
`runWithADamagedHeaderAnswersWhileItsBlocksAreOffline` failed before that. The tests that need an unusable run now damage both copies, or truncate the file.

**A truncated run** was still a gap, since its size did not match its header. Its missing pages now count as unreadable ones, so a lost filter is rebuilt without any block
(`intactPagesOfATruncatedRunAnswerWhileItsBlocksAreOffline`). A new or copied run must still have its full size.

**Remaining.** A payment that the member's own peer endorsed although it does not decrypt leaves its account unavailable: no key of the member opens the amount, and any balance would be a guess. That peer is not correct, which the promises exclude. Two peers do not combine the intact pages of their damaged copies.

**Cost.** A repair needs free space of twice the run's size, and writes at the rate of a merge. Runs below a damaged one are not merged meanwhile.

**Tests.** In `ReferenceIndexTest`, these failed before the fix: `intactPagesOfADamagedRunAnswerWhileItsBlocksAreOffline`, `damagedFilterIsRebuiltWithoutBlocks`,
`runIsUsedAgainOnceItsPageIsReadable` and `powerLossDuringARepairLosesNoIntactPage`. `damagedPageIsReplacedAfterAStartWithoutAnySearch` waited for the gap;
it now waits for the damaged span, and checks every holder instead of one.

**On real processes,** with the fix only: four members with one peer each, and the oldest segment offline at all. The peer with a damaged page became ready and
committed a new reference. Once the other members returned their segment, it repaired the run, and the audit passed.

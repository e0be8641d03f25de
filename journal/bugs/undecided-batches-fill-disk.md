# Undecided batches filled the orderers' disks

A tester (a model) saw `payloads/` grow without clients while the quorum was missing, with small segments.

**Cause.** Pruning copied old undecided batches to the end. If they filled over two segments, the copies were old at once.

**Fix.** They are copied again only once two further segments follow the last copy. That can delay pruning by as much.

**Test.** `RecoveryTest.undecidedBatchesDoNotFillTheDisk`.

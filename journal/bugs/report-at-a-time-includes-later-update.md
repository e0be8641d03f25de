# A report at a time included later configuration updates

**Found by** a tester, which is a model.

**Symptom.** On an idle ledger at height 3, a report at a time before an update showed height 4, with that update's members.

**Cause.** A configuration block repeated the previous block's time, so that governance depended on no clock.

**Fix.** From rules version 5 the leader dates an update like any value. Voters check only that the time is not ahead, so the leader with the earliest clock always succeeds, and the block's time never falls.

**Rejected.** Counting such a block to the next block's time: the members of an idle ledger would then be outdated for as long.

**Cost.** An update waits like a batch, up to 60 s, after an orderer's clock has stepped. The blocks up to the activation have no recorded time, and keep the previous one. A lying leader can do the same to its update.

**Tests.** `BlockTimeTest.configurationBlockHasItsOwnTimeFromRulesVersion5` and `updateIsOrderedWhateverTheClocksShow`; `ReaderAccessTest.reportAtATimeOmitsALaterConfigurationUpdate`, which was expected to fail.

# A deleted record was missing at earlier heights

**Found** by a tester (a model). The contract deletes nothing, but a record's guards can.

**Cause.** Earlier values were found backwards from the current row, and a deleted key has none. A recreated key's chain ended early too.

**Fix.** Before a key counts as absent at a height, or a range as complete, `DeletedKeys` searches the later blocks, each once per
process. The chain continues at the version that the deletion read. A deletion without a read, or of an integer after a delta, is
refused. A validity rule against deletions would not have covered stored blocks.

**Cost.** Such a report decodes the blocks above its height that the [summary](reports-need-whole-ledger.md) does not rule out.

**Tests.** `HistoricalStateTest.keyThatWasDeletedLaterExistsAtItsHeight`, `ForgedHistoryTest`.

# A change of the commodities fails a repeated import

Found by a tester, which is a model. After a new base moisture or a retirement, unchanged rows counted as changed or refused, so the file's new rows were not imported.

**Cause.** Every row was planned under the present table before its comparison.

**Fix.** A row that plans differently under an earlier table, or with a former member, is also compared in that form. If the ledger has it so, it is present, and the totals use its issued weight.
Ignoring the net weight instead would have missed a changed `shrink`, which a lot does not store.

**Cost.** After such a change, a file is planned once for each earlier table, and the affected rows take two more look-ups.

**Test.** `CsvTest.repeatedFileOmitsItsIssuedRowsAfterAChangeOfTheCommodities`.

# An import accepts identifiers that a spreadsheet has rewritten

Found by a tester, which is a model. The customer `Oct-42`, the grade `#N/A` and the ticket `2-Okt` passed.

**Cause.** The check covered one column, and English dates in one letter case.

**Fix.** `SpreadsheetText.checkIdentifier` covers every identifier that the ledger does not check against a list, in all four kinds of file, with the months of seven languages, numeric dates and error values.

**Cost.** A real customer with such a name cannot be used in a file.

**A first version refused too much**, as a second tester found: it ignored case and covered accounts, so the ticket `OUT-2001` and the account `gen-01` failed. It now matches only the spellings that a spreadsheet writes.

**Test.** `DealPlanTest.refusesEveryIdentifierThatASpreadsheetHasRewritten`, and `ImportPlannerTest`.

# An import did not recognize a payment that `invoke` had made

**Found by** a tester, which is a model, and repeated on real processes. After `invoke --reference P amount=1.00`, the equal row was refused for "other arguments". The advice to correct it invited a new reference, and so a second payment.

**Cause.** A reference binds the text of the arguments, and an import removes trailing zeros, so that a spreadsheet's notation does not matter.

**Fix.** If a settled reference refuses the row, the import repeats it with the currency's decimals. Neither repeat can apply anything. For any other spelling, the error warns against a new reference.

**Test.** `CsvTest.paysNoRowOfAFileThatItsAccountCoversInPart`.

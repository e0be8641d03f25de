# `import payments` paid a file above the balance in part

**Found** in the manual's own limits, and then run by a tester, which is a model: of 400 rows, some 150 were paid, and each of the others needed a new reference.

**Cause.** Each row was simulated alone.

**Fix.** `FundsCheck` sums what the new rows take from each account, for payments, withdrawals and settlements, and nothing is imported if that exceeds the balance. A credit counts only for a later row of its own deal,
since deals commit in any order. The ledger's answer identifies the account, so a bank's name and its ID are one. A balance is read before the look-ups of its rows: read afterwards, it could lack what a killed
run's transactions paid meanwhile, and refuse a file that is covered.

A tester (a model) then found that a bank's own correspondent account was not counted. The check now follows both legs of a payment between banks if the importer is one of them.
A bank that pays from its agreement's `bank_account` pays itself, so an account needs what the deals keep, plus the most that one of them returns.

**Not atomic.** One transaction holds 256 operations, and a file 250,000 rows. A concurrent debit, or an uncovered correspondent account, whose balance the payer must not learn, can still fail rows.

**Cost.** One query for each account, and one or two for each settlement. A bank also reads the report `correspondents`.

**Test.** `FundsCheckTest`, and `CsvTest.paysNoRowOfAFileThatItsAccountCoversInPart`.

# A bank could open a loan just before its maturity, and enforce at once

**Found** by a tester (a model), once. A tender needs an open loan, so the borrower had no time for one.

**Cause.** A request stayed valid until its maturity.

**Fix.** The terms store the time of the request, which lapses 14 days before the maturity, or halfway to it if that is later. A request
of version 2 has no time, and gets the 14 days. A fixed margin would have barred short loans. Postponing the enforcement instead would
have left the borrower with all the interest for no term.

**Cost.** Six bytes per loan. A lapsed request must be made again.

**Test.** `LoanTendersTest.loanCannotBeOpenedTooLateForATender`.

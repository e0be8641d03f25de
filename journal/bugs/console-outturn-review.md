# The review of an outturn hid the loss

Found by a tester (a model). Accepting 5,400 lb for a bill of 56,000 lb was reviewed as "56,000 lb, grade 2".

**Cause.** The description of a title left out `accepted_outturn`, the only field that changed.

**Fix.** A row shows the accepted weight in the destination's unit, the grade, and the loss or gain in the
bill's unit. Titles also show their site, tolerance, loan and credit.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "the review and the transaction of
an outturn show its weight, unit, grade and loss".

# Reviews showed a running sum and serials that never exist

Found by a tester (a model). An adjustment of +10,000 was reviewed as -89,297.520. A split committed other
serials than its review.

**Cause.** The record of all adjustments had no label, and the result was not shown. Serials derive from the
transaction ID, which a preview does not share.

**Fix.** The review shows the difference and labels the sum. It omits derived serials. Sending them as
`new_serials` would change the values that the duplicate check compares.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "the review of a second adjustment
shows its own difference"; "the review of a split shows only serials that will exist".

# The gateway did not say which day a position is of

A tester (a model) found this by reading. Around midnight, or with `height`, a caller of `daily_position` could not tell which day it got, and the
console's export had no date.

**Cause.** `ReportRoute` copied only `rows` from a report's page, and so dropped `start` and `end`.

**Fix.** It passes on every member of the page, with its exact text. The export has both as columns, like `wuhollow export`.

**Tests.** "the export of a daily position names its day" in `console-answers.test.ts`; `JsonTest.reportRowsArePassedThroughByteForByte`.

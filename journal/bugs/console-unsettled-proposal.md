# A proposal seemed to fail, and then applied

Found by a tester (a model). Without a quorum, Submit said "The gateway did not answer". A reinstatement read
"- suspended trader1: may not transact".

**Cause.** Every error was shown as a failure, and the timeouts of browser and gateway were equal. Removed
entries had no explanation.

**Fix.** Any answer but a refusal says that the outcome is not known, until the page sees the new
configuration. Reinstatements and revoked successions get a sentence.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "the reinstatement after that is
explained, and its unanswered submission is not called a failure".

# The Stock page listed today's sites at an earlier height

**Found by** a tester (a model), by reading. In Chromium on a real cluster, the page at a height listed a site that was registered later.

**Cause.** Sites come from the query `list_sites`, which reads only the latest state. The other pages' second tables are reports, and get the height.

**Fix.** At a height, the card has no rows, and says that only the current sites can be listed.

**Cost.** The console cannot list earlier sites; that would need a new report. The daily position still names those with stock.

**Test.** `console-answers.test.ts`: "the stock at a height lists no site that was registered later".

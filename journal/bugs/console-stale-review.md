# An open review kept old effects

Found by a developer (a model), by reading. An adjustment reviewed as -1,000 stayed so after a receipt had
made it -57,000.

**Cause.** The preview ran once.

**Fix.** It is repeated while the review is open. Other effects replace the old ones with a notice, and
disable Submit for a moment. A change after the last repeat still applies unreviewed: only arguments bind a
transaction.

**Cost.** A preview every 3 s for each open review.

**Test.** `console-answers.test.ts`: "an open review follows the ledger, and says that it has changed".

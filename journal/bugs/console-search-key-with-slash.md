# The console's search missed a key with a slash

Found by a tester (a model). A search for the `Idempotency-Key` `bank1/2030` said that there is no such receipt.

**Cause.** Text of the form `member/number` went straight to the receipt's page, before any other lookup.

**Fix.** That receipt is one match among the others. A single match still opens its page.

**Test.** "a search finds a key with a slash, also beside a receipt of that name" in `console-answers.test.ts`.

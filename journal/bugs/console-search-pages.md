# The search read only one page

Found by a developer (a model), by reading. A report page that ended early would have given "No receipt has
this serial or ticket". It was shown only with a substituted response.

**Cause.** The page ignored `next_cursor`.

**Fix.** It reads all pages.

**Test.** `console-answers.test.ts`: "a search continues after a page that ended early".

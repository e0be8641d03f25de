# Lists at a height used today's time

Found by a tester (a model). A loan was overdue in a list at a height before its maturity; likewise credits
and offers.

**Cause.** Every deadline was compared with the browser's clock.

**Fix.** A list at a height uses that block's time.

**Cost.** One block read for each load of such a list.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "a list at a height judges maturity
and expiry by the time of that block".

# A second tab applied an unsettled deposit again

Found by a tester (a model). A tab listed a deposit as unsettled. At the commit the entry vanished, and
entering the deposit there doubled it.

**Cause.** The open form of the first tab deleted the shared record as soon as it had the outcome, even while
hidden.

**Fix.** An acknowledged record stays in local storage, and each tab that was open acknowledges it for itself.
A hidden tab acknowledges nothing. Listing every submission in every tab would bury a clerk who works in two,
so one that is acknowledged within 2 s only guards forms that were open.

**Cost.** Up to 100 settled submissions stay in the browser profile. Another profile or gateway address still
has its own list.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "a tab that listed an unsettled
deposit shows its outcome, and does not apply it again"; "a tab that reviewed a deposit before another
committed it is told the outcome".

# A shrink of 0.7% could not be entered

Found by a tester (a model). The contract answered "write 70% or 0.7%" to `0.7%`.

**Cause.** The console removed the percent sign.

**Fix.** It is sent as entered.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "a shrink below one percent keeps
its percent sign".

# 100.5 was no duplicate of 100.50

Found by a tester (a model). An unsettled deposit of 100.50, entered again as 100.5, was applied twice.

**Cause.** One function produced both the text to send and the text to compare, and dropped only `.0` and
`.00`.

**Fix.** The comparison has its own canonical form. That form is not sent, because the contract must still see
`1.000` USD to refuse it.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "an unsettled deposit is recognized
in another notation".

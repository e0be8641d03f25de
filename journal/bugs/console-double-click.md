# A double click skipped the review

Found by a tester (a model). In a low window, a double click on Review submitted the form.

**Cause.** Submit appeared under the pointer between the clicks. So could Cancel, and the Submit of a proposal
after Approve.

**Fix.** Buttons ignore repeated clicks, and those that sign start disabled.

**Cost.** A signature waits 0.5 s.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "the second click of a double click
neither submits nor closes a review".

# An automatic retry looked like a cancellation

Found by a tester (a model). A paid repayment also appeared as "its creator cancelled the transaction", and a
real cancellation as "#2147483647".

**Cause.** Only the SDK causes the flag `CANCELLED`, but its text blamed the user. The function ID that
cancels a reference had no name.

**Fix.** The flag's text and the block's rows name the retry. The function is `cancel_reference`. The test
substitutes the flag in a real block's response, since the SDK takes minutes to cause it.

**Cost.** None.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "blocks tell a cancellation from an
automatic retry".

# The console could not buy a receipt whose grade has a space at its end

Found by a tester (a model), once `settle_trade` required the goods.

**Cause.** `readFields` trimmed every value, and the contract compares `grade` as stored.

**Fix.** A form sends a prefilled text exactly, as long as its field is unchanged. Entered text is still trimmed. The first version dropped a prefilled text of only white space.

**Test.** "a prefilled grade is sent with its spaces" in `console-answers.test.ts`.

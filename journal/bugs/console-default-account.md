# The console repaid twice when the default account was named

Found by a tester (a model). An unsettled repayment of 100 was entered again after a reload, now with the
loan's own account. After a notice, 200 were repaid.

**Cause.** The comparison took an omitted `account` as different from every named one.

**Fix.** An omitted account matches any. "Make another one" still allows a second payment. Bushels are not
compared with pounds or kilograms, since the form knows neither commodity nor unit; the notice remains there.

**Test.** "an unsettled repayment is recognized with its default account" in `console-answers.test.ts`.

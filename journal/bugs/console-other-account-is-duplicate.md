# The console took a repayment from another account as a duplicate

Found by a tester (a model). While a repayment without `account` was listed, one of the same amount from another account got
"You have submitted this before", and Submit paid nothing.

**Cause.** The [earlier fix](console-default-account.md) let an omitted `account` match every named one, in `tender_repayment` too.

**Fix.** An omitted `account` of `repay_loan` stands for the account that its review debits. Only a submission that 0.2.0 stored, without a review,
still matches any. A second tender moves no cash, so tenders are compared as entered.

**The other forms.** A developer (a model) went through the optional arguments of all functions. Only deposits, withdrawals, load-outs and repayments
can apply twice; every other function uses up a name or a state, or sets a value. A load-out with another `memo` stays a separate one.

**A wrong first attempt.** It also took a repayment without `amount` as the same as one with equal deltas. A second tester showed that
"repay the rest" then matched an earlier repayment of half, and paid nothing. A load-out without `quantity` had had that mistake all along.
Both now differ from one that names the number. That applies nothing twice, since nothing is left after the rest.

A third tester found that a refreshed review announced another tab's equal repayment as an addition, although Submit took it as a duplicate.
Every display of the effects now checks for a duplicate first ("a refreshed review shows another tab's equal repayment as a duplicate").

**Tests.** In `console-answers.test.ts`: "a repayment from another account is no duplicate", "a tender from another account is no duplicate" and
"an unsettled repayment is recognized without its account"; "the rest of a loan is no duplicate of its first half", and likewise for a receipt.

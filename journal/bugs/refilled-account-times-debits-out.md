# Debits of a refilled account timed out

**Found by.** A model, in a load run in which 1,083 calls ended that way.

**Symptom.** While credits covered only a part of an account's debits, the rest waited for their whole timeout, and ended as `CONFLICT`.

**Cause.** Each credit stays in the balance until the debit that it covers has committed. So no height has a balance that justifies a rejection, and the bank's queue grew without a bound.

**Fix.** The bank answers `FUNDS_UNAVAILABLE` to a debit that has waited for 5 s, if valid debits have since spent the balance that it found. That is not final, and leaves the reference free.
A final rejection would be false unless the bank held the credits back until the account had drained, which would delay the payers of those credits.

**The first fix was wrong.** A tester (a model) paused the orderer for 6 s and then deposited ample funds: half of the waiting debits got `FUNDS_UNAVAILABLE` after that deposit.
A waiter that had been told it was uncovered was refused without another look at the balance. It is now evaluated again first.

**Cost.** A debit that later credits would have covered after more than 5 s must be repeated.

**Test.** `ReservationsTest.debitsBeyondTheCreditsAreDecidedWithinTheirTimeout`, `creditAfterAStallCoversEveryDebitThatWasToldItIsUncovered` and `debitThatItsFundsCoverWaitsBehindFailingDebitsWithoutALimit`.

# Debits of a refilled account timed out

**Found by.** A model, in a load run in which 1,083 calls ended that way.

**Symptom.** While credits covered only a part of an account's debits, the rest waited for their whole timeout, and ended as `CONFLICT`.

**Cause.** Each credit stays in the balance until the debit that it covers has committed. So no height has a balance that justifies a rejection, and the bank's queue grew without a bound.

**Fix.** The bank answers `FUNDS_UNAVAILABLE` to a debit that has waited for 5 s, if valid debits have since spent the balance that it found. That is not final, and leaves the reference free.
A final rejection would be false unless the bank held the credits back until the account had drained, which would delay the payers of those credits.

**Cost.** A debit that later credits would have covered after more than 5 s must be repeated.

**Test.** `ReservationsTest.debitsBeyondTheCreditsAreDecidedWithinTheirTimeout` and `debitThatItsFundsCoverWaitsBehindFailingDebitsWithoutALimit`.

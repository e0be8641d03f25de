# An open review promised effects that had become impossible

Found by a tester (a model). After a receipt was transferred, the review of its split still listed new receipts
under "If you submit this now".

**Cause.** The refresh ignored every error, a rejection included.

**Fix.** A rejection replaces the effects. Submit stays, since it also settles another tab's duplicate.

**Test.** "an open review says that the operation would now be rejected" in `console-answers.test.ts`.

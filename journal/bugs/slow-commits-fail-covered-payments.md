# Slow commits failed covered payments

**Found by.** A tester, which is a model.

**Symptom.** With commits of 2 s, covered cross-bank payments failed as conflicts after 10 ordered attempts.

**Cause.** A reservation counted as abandoned after a fixed 0.9 s. Debits that were still being ordered were discarded, and conflicted with the next ones.

**Fix.** The timeout follows the block timeout, and the measured time to commit. It uses the fastest member's, since one member could submit late in order to lengthen it.

**Cost.** On a slow network, an abandoned reservation blocks funds for longer: up to 5 s, or the block timeout plus 0.5 s.

**Test.** `ReservationsTest.debitIsNotDiscardedWithinTheBlockTimeout`, `slowCommitsAreNeitherDiscardedNorCharged` and `memberThatSubmitsLateDoesNotLengthenTheTimeout`.

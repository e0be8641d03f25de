# A paused bank kept uncovered payments from being rejected (partly open)

**Found by** a tester, which is a model: with the payee's bank paused, 2 of 217 uncovered cross-bank payments ended unsettled after 16 attempts. Both accounts took credits all the time.

**Cause.** The record of the rejection needs a turn at both banks. After any one was silent, the SDK ordered the next attempt without all of them, so it conflicted at the bank that was running.

**Fix.** The next attempt omits only the silent arbiter, and takes the direct path, since a collector is not told which that is.

**Open.** On real processes and an overloaded host, with six pauses of 1 to 12 s, 10 of 103 payments timed out before the fix and 6 of 480 after it, in one run each. The six were `KEY_BUSY` at the running bank.
By reading, that bank counts each claim that waits for the paused one as a lapse of the payer, and after three gives it one claim a minute. It cannot tell that from a rival that blocks its key.
`KeyClaimsTest.rejectionGetsATurnAfterAnotherArbitersPause` shows that, and is expected to fail. No fix was tried. Such a payment moves nothing, and its reference stays free.

**Test.** `ContendedRejectionTest.keepsItsTurnAtOneArbiterWhileAnotherIsSilent`.

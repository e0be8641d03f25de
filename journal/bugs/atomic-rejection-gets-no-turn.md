# A contended rejection of an atomic transaction could get no turn

**Found** by reading, by a developer, which is a model. A rejection whose keys change in every block settles only with a turn, which the guards give after they have reproduced its reads.

**Cause.** Other members cannot evaluate the caller's secret checks, so they refused the first one. If the transaction had failed at a later operation, they computed another record.

**Fix.** The forwarded values of a rejection end with the number of calls that completed, and the guards let the checks of those pass. A false number yields at most another rejection's record.
Peers of 0.4.0 ignore the number, and behave as before.

A guard still computes another record if a later call depends on an amount that an earlier one stored. It claims the keys nevertheless, so after its second refusal at a height that the caller's peer has,
the SDK submits the record without it (`ContendedRejectionTest.settlesWithoutAnArbiterThatAlwaysComputesAnotherRecord`).

**Test.** `SecretEndorsementTest.guardsReproduceARejectionAfterPassedSecretChecks` and `passedCallCountOfTheCallerNeverYieldsAnExecution`.

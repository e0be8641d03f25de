# A proof said that a member had no loan and no account

**Found by** a tester (a model): `exportReportProof` of `loans` or `accounts` without `party` gave `{"rows": []}`,
and it verified.

**Cause.** Peers ran an attested report as organization 0, so that all sign the same answer, and `party` defaults to
the caller.

**Fix.** In an attestation `getCaller()` rejects, for every report of every contract. Filling in the exporter's
name was not chosen: the SDK does not know which argument stands for the caller. Files that earlier releases signed
still exist, so the verifier refuses those of the seven affected reports that lack `party`.

**Cost.** A program that exported such a proof must now give `party`.

**Tests.** `ReportHeightTest.answerThatDependsOnTheCallerHasNoStatement`,
`ProofVerifierTest.refusesAnEarlierReleasesAnswerThatDependedOnTheCaller`.

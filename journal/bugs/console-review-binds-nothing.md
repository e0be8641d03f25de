# A submission could differ from its review

**Found by** a model that read the manual. In a browser test, an adjustment that was reviewed as -1,000 committed as -57,000.

**Cause.** Submit ran the operation again, on a later state, and did so for up to 10 minutes.

**Fix.** A preview has a digest, which the console stores and sends with every attempt. The gateway compares each endorsed result with it
before the SDK discloses the transaction to an orderer. Validators apply that result or nothing, so no rule changes. After a mismatch
the console cancels the key, because an earlier attempt with the reviewed effects can still commit.

| Compared | Problem |
|---|---|
| The effects | Serials of a split and an offer's default expiry differ in each run. |
| The versions that were read | Refuses a submission whose effects are the same. |
| Either of them | Chosen. On the same records, only what a contract derives from the ID and the time can differ. |

A shortfall notice comes from a report. It is no effect, and is not bound.

**Cost.** A header, a problem code and a listener method. A user reviews again after a concurrent change.

**Test.** `console-answers.test.ts`: "a submission is not applied with effects that changed after its review".

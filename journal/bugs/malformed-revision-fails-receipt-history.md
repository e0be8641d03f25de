# One malformed revision failed a receipt's history for good

**Found by** the mutations of `FaultyResultsTest`, which a model wrote. Until then, mutated results had reached only the validator and the audit, and none had run under rules version 5.

**Symptom.** A receipt's guards wrote a malformed value and replaced it. `receipt_history` then failed at every member, and the command repeated it until its timeout, with a warning in the peer's log each time.

**Cause.** The report decoded each revision unchecked, and a peer takes any exception of a bundled report for its own fault.

**Fix.** Such a row has no `receipt`. A report that cannot skip a malformed record is rejected, with the advice to audit.

**Tests.** `ForgeryPropertyTest.reportsGetPastMutatedRecords`; `FaultyResultsTest`, which takes mutations through the gateway, events, the replica, reports, proofs and the audit.
`SecretEndorsementTest.bankEndorsesOrRefusesMutatedProposalsAndForwardedValues` covers the endorser.

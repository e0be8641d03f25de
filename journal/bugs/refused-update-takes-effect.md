# An update takes effect after its refusal

Found by a tester, which is a model. `config submit` exited with 3, and its repeat with 1, because a check now failed. An orderer still held the update, and ordered it.

**Cause.** The repeat did not know of the first submission.

**Fix.** The member's directory records a submission before it is sent. After that, a failed check exits with 3 and sends nothing. Skipping the checks instead could activate
a release after a member has gone back. Another member's directory has no such record, so the submitter should stay the same.

A second tester found two gaps in that fix. A repeat that reached no peer failed before it read the record; a configuration that cannot be fetched is now an unknown outcome.
And the record stopped a gateway whose directory is read-only; such a directory now holds none.
That took the missing record for proof that nothing was sent, so a failed check exited with 1 again. It now exits with 3 there, also at a first submission.

**Test.** `EncryptionKeyTest.failedCheckAfterAnUnsettledSubmissionIsNoRefusal`, `SubmissionRecordTest`.

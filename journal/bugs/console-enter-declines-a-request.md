# Enter declined a request

**Found by** a tester, which is a model: To do, Review, Enter.

**Cause.** A dialog gives the focus to its first enabled button. Approve starts disabled, so that was Decline.

**Fix.** The dialog's heading takes the focus, and Decline starts disabled too. The review of scale tickets had the same fault on purpose: it moved the focus to Issue,
also after each change of an upload's options. Now Tab leads there.

**Cost.** One more key for each batch of tickets.

**Test.** `staff/identities.test.ts` and `staff/tickets.test.ts`, the tests that start with "Enter".

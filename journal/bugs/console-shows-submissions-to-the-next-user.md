# The next user of a browser saw a clerk's submissions

**Found by** a tester, which is a model. A customer who signed in after a clerk saw the clerk's amount, and had a button to cancel the payment.

**Cause.** The list was stored and read for the member.

**Fix.** Each entry already named its identity, so the console now reads only the user's own. Entries of release 0.4.0 need no migration.
A confined identity also has its own saved proposals.

Hiding alone would have removed a guard: the next shift could enter an unsettled deposit again without a word. So a form stops if another
identity has submitted the same values. A confined identity is told only of its own customer's, since it could test a guess of any other amount.

**A failed attempt.** The first guard was a notice in the review. A tester, which is a model, opened two identities' reviews before either submitted, and paid twice.
The form now checks again at Submit, as it does for the user's own submissions.

**Cost.** Only its own identity settles a submission. The browser's storage is not encrypted, so users who can open its developer tools need separate profiles.

**Test.** `staff/identities.test.ts`.

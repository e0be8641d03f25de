# A caller's flag made correct peers endorse an amount of 0

**Found** by a tester, which is a model, on real processes. A debtor sent an installed contract's `extend_debt` to the other members' peers, with forwarded secrets that were marked as those of a rejection.
All of them, the creditor's too, endorsed a result that stored a public 0.

**Cause.** To reproduce the reads of another member's rejection, a peer runs the call with a vault that returns placeholders. It refused a success only if the result had a composition, which a single call lacks.

**Fix.** Whatever was computed with that vault leaves `ProposalRun` only as the record of a rejection. The check follows the size check, since a result that is too large is a rejection that the guards must still reproduce.
The request's other flags select no code of a contract: they decide whether a rejection is recorded, and whether a result is signed.

**Test.** `SecretEndorsementTest.rejectionFlagNeverYieldsAnExecution`, for `encodeAmount` and `encryptArgument`.

**Cost.** None. A peer of 0.4.0 still signs such a result, so a member is protected once all its peers are upgraded.

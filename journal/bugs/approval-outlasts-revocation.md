# An approval committed after its requester's revocation

**Found** by the promise check, in 8 of 55 approvals that raced with a change of their requester: `get_approval` said `void`, and the payment was valid at a later height.
A tester, which is a model, then showed that a peer that is cut off also endorses a new approval, for as long as it is ready.

**Cause.** The member's own peer checked the requester's record on its snapshot. Validators checked only the creator's record, and the creator is the approver.

**Fix.** From rules version 5, such a change invalidates every transaction of the member that was checked before it: see [authority keys](../authority-keys.md), with the cost. These had been rejected:

| Option | Verdict |
|---|---|
| Add the requester's record to the result's reads | Every member then sees which transactions [needed an approval](../identity-limits.md#what-an-approval-is). A counterparty that has learned the threshold could bound the amounts of deals that it is no party to. |
| Every transaction reads a version of its member's identities | Each enrollment would invalidate all of the member's transactions in flight, and each result grows. |
| A revocation cancels the references of its pending requests | They are encrypted, so only a client could, and a plain `invoke identity revoke` would not. |

**Tests.** `AuthorityVersionsTest`, and `IdentityLimitsTest`, which holds an endorsed approval until the change has committed. The test in `LimitCheckTest` that was expected to fail
demanded the first option's shared key; it now has the validator judge the real record of a revocation.

# An approval in flight commits after its requester's revocation

**Open.** The promise check found it in 8 of 55 approvals that raced with a change of their requester. The revocation commits at one height, `get_approval` says `void`,
and the approved payment is valid at a later one. Both identities were entitled when the approver decided, so no limit is bypassed. But `void` is not final.

The member's own peer checks the requester's record on its snapshot. Validators check only the creator's record, and the creator is the approver.

| Option | Verdict |
|---|---|
| Add the requester's record to the result's reads | It closes the race, but every member then sees which transactions [needed an approval](../identity-limits.md#what-an-approval-is). A counterparty that has learned the threshold could bound the amounts of deals that it is no party to. |
| Every transaction reads a version of its member's identities | No leak, but each enrollment would invalidate all of the member's transactions in flight, and each result grows. It is a new validation rule, too late to test for this release. |
| A revocation cancels the references of its pending requests | They are encrypted, so only a client could, and a plain `invoke identity revoke` would not. Not built. |

A decline takes the reference, so it settles the request either way. `LimitCheckTest.revocationInvalidatesAnEndorsedApproval` is expected to fail.

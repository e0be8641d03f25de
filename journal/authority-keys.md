# Authority as a validated condition

**Problem.** Validators checked only the creator's own record. Two other authorities were checked at one peer's snapshot, which can be behind:
the requester of an approval ([bug](bugs/approval-outlasts-revocation.md)) and a gateway's token ([bug](bugs/revoked-token-pays-through-lagging-peer.md)).
Rivals must see neither which transactions are approvals nor which share a token. The options were compared by reading; only the last was built.

| Option | Verdict |
|---|---|
| The result reads the requester's record | Shows which transactions are approvals. |
| The proposal names its token, as a second reference that must be unused | Exact, but 8 bytes for each transaction, and it links a user's transactions for every member. |
| A per-member version in each result | A new field in two decoders. Other members' endorsers would have to be at the height of the last withdrawal to compute the same result. |
| `identity_version` is the larger of the record's and the member's version | No new field, but delegations sign that number and proofs find the enrollment by it. |
| The gateway asks all own peers for their heights | Needs no new rule, and is used for reads. It fails if the current peer is unreachable, so it cannot protect a payment. |
| The gateway checks a token at the height that its transaction depends on | Its cached answer is always below that height, so it would need a look-up for each block and token. |
| **Split at `checked_height`, as for references** | Chosen. Approvals and gateway transactions always have a reference. The own endorser checks the request and the token on a snapshot at or above that height, and validators check that nothing was withdrawn above it. No byte is added. |

**Which changes count.** One key for each member was the first design. It has three faults, which gave the three keys of validity.md:

- Any user could stall the member by signing out in a loop. A revocation by an identity other than `admin` now affects only that identity.
- A batch of revocations or enrollments would invalidate itself, and commit one for each block. Nothing depends on a key that it changes.
- Changing thousands of customers' identities would stall the bank. Only a record with limits and without a customer counts, since no other can have requests.

**Where the heights are kept.** In the state, written by validators, so that snapshots and restarts need no new code. An explicit write would have needed a new version of the identity contract,
and a cancellation has no writes. The validator remembers each member's last change in memory, starting from its first block, so a usual transaction costs one comparison and no probe.

**Cost.** A withdrawal makes the member's transactions in flight run again, once. Withdrawals in every block would use up their 10 attempts, and end them as `CONFLICT`; only the admin can cause that.
A client whose height is older than the last withdrawal signs once more. The own endorser reads up to three keys for each identity of a request, and looks up each token once.

**Measured.** `bench validate` on 3 million generated transactions with references and no withdrawal, 4 cores of an idle AMD EPYC, alternating: stage 2 took 1.02, 1.08 and 1.07 µs for each before,
and 1.11, 0.89 and 1.19 µs after, which does not resolve a difference. In a promise check of about 4 minutes with 139 enrollments and 2 revocations, 382 attempts were `IDENTITY_CHANGED` beside 7,170 valid ones.

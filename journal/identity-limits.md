# Limits per identity, and approvals

## Problem

A newly enrolled `trader` identity withdrew 400,000,000. A bank needs allowed functions, an amount limit and a second approver, which no client
can bypass and no rival can read. Pending approvals must be visible at every gateway, and outlast any peer.

## Where limits live

| Option | Verdict |
|---|---|
| A file at each peer | Peers of one member drift apart, and a restored disk brings old limits back. |
| A role such as `limit:5000`, as for customers | Roles are public. |
| A certificate that the admin signs and the client presents | The old one stays valid, so it needs a revocation list. |
| An encrypted field of the identity's record | Chosen. `identity_version` already invalidates transactions and delegations of an older record. |

The field needs a secret argument, so the identity contract got a version 2. Activating it with grain 4 is the whole gate against 0.3.0 peers.
A second bundled contract would have shifted the IDs of installed ones. A text's ciphertext grows in steps of 64 bytes, which would have shown the
length of the function list, so the peer pads it to 1,024.

## What an approval is

The first design stored an approval record, which the requester's retry consumed. The consumption is a write that every endorser must compute,
so it would have told the counterparty which payments needed an approval. It also needs the requester to come back.

Chosen: the approver submits the operation itself, under the requester's reference. The reference index gives "at most once" across retries and failovers,
a decline is the existing cancellation, and the approver's entitlement is checked by running the contract. Validators and the audit gain no rule.

Wrong turns on the way:

- *Any second submission of the same operation approves it.* Then an approver without limits is never checked, for expiry or for anything else,
  and `open_loan` pays whatever the terms say by then. A proposal now names its request in `approval_id`, and the request holds the amount.
- *The client writes the request as a secret argument.* A requester without the role could then supply half of the four eyes, and could show the approver a false amount.
  Running the operation inside `request_approval` fails for installed contracts, which have their own workers. The peer now issues the request after a successful run.
- *Encryption for the member proves that a peer wrote it.* It does not: any secret argument is encrypted so. The value key is derived from the text in a domain
  that no transaction ID can reach, and is checked on reading.
- *The ID is a hash of the reference.* Rivals could then link a request to its payment, and a requester could replace the arguments between review and approval.
- *An approver's rejection is recorded as usual.* An approver who only lacked a role would have settled the reference.
- *Confined identities request too.* Their calls leave `customer` implicit, so the approver would have spent the member's own account. Enrollment refuses the combination.

## What counts

Summing payments counts a cross-bank payment twice, misses offers and consents, and does not know a currency's decimals. Summing secret arguments misses `open_loan` and
`price_per_bushel`. Grain therefore states its amounts with `countAmount`, in the three methods that move cash and at each consent. The two sums remain as the default for contracts that state nothing.

## Cost

An identity without limits costs two emptiness checks per proposal, and a call with money one more step object. Amounts are computed only for a limited identity.

`ExecutionBenchmark` (settlement at the buyer's endorser, as `admin`; `-wi 10 -i 4 -prof gc`), alternating, on a shared machine with a load of about 30:

| Commit | Bytes allocated per operation | µs per operation |
|---|---|---|
| 7d05f177, before | 20,288; 20,306; 20,616 | 16.3; 218.7; 16.5 |
| c6609096 | 20,472; 20,272; 20,449 | 15.6; 28.3; 72.7 |

Allocation differs by less than its spread. The times are dominated by the load, and show only that the best runs are equal. A limited identity's cost was not measured.

## Left open

No limit per day or per currency. `list_approvals` looks up the reference of every request of the last 72 hours, decided ones included, because identity keys cannot be deleted.

# Auditing amounts that the auditor cannot read

**Problem.** The grain invariants summed integer changes per account. A payment's amount is now encrypted, and an audit
has the keys of no member, one, or all.

| Question | Choice | Rejected |
|---|---|---|
| Conservation without keys | Each encrypted value is a unit of its own, so a settlement is -1 and +1 of that unit. The existing rules compare these sums unchanged. | A second set of rules for payments, which would repeat every loan and credit rule |
| A peer's balance index | One linear checksum per member: each account's hash times its sum. A run of any span equals the difference of two totals. | Copies of all balances at each run's boundaries |
| The index in a summary | Only its checksums are verified. | That linear checksum: with few accounts, a rival solves it for the amounts |
| A history's arguments | The join keeps each argument, and a comparison can be "unknown". | One 64-bit digest per request, as before: which arguments are secret changes at an activation, in the middle of a history |
| A history's answers | Two digests: whether each price is null, which needs no key, and the prices. | Ignoring prices, which would miss an answer that leaks one |
| Findings | None states a secret amount. | Stating the auditor's own: a cluster's directory has every key, and reports get passed on |

**Wrong guesses.**

- The first decoder refused a record with a malformed secret, but the contract indexes such a receipt. Colluders could thus have made
  the audit blame correct peers' report indexes. It now decodes to an amount that nobody can read.
- The benchmark's preloaded offers were to be encrypted. A pair key depends on the network ID, and that on the initial state's hash,
  so they cannot be. Settling one saves two decryptions of the stored price; its payment is confidential as any other.
- The generator recognized its own offers by their price, which a load host can no longer read. It now goes by the identity that wrote the receipt.

**Gap.** A bank's keys do not show that a settlement paid the offered price, since a bank never reads an offer.

# Confidential amounts

## Problem

With its own token, a trader could export every balance at a bank, read live offer prices, and find a balance in the message of a
rejection. The plan was to encrypt values for their readers inside the blocks. [The review](confidentiality-review.md) was on paper, by a model that did not write the design.

## What changed from the plan, and why

| Plan | Problem | Built |
|---|---|---|
| The commitment covers the header, with the readers | The SDK signs the commitment before the contract runs, and only the state names a settlement's seller and bank. Two commitments would cost 32 bytes more. | The commitment covers the value key and the text. Each wrap's pad covers the header and the commitment, so a copy with another reader opens for nobody. |
| AES-KW of key and amount for each reader: 32 bytes | The commitment already authenticates the plaintext. | The amount is encrypted once, and a wrap has 16 bytes: 40 instead of 64 bytes for three readers. |
| The SDK commits to an 8-byte amount | The scale depends on the currency, which the generic SDK does not know. | It commits to the canonical decimal text, which a reader derives from the units and the header's scale. |
| The balance index takes over the public balance at the activation | That is a migration of every account at one height, and preloaded states would need keys. | The public integer stays as the opening balance, and the index holds only the sum of payments. |
| A new validator rule that a payment's guards endorsed | None is needed if each leg must name a changed key. | A credit is a delta of 0. A debit rewrites a second key, so that it does not conflict with credits. |
| The request tag names its key's number | A member has few keys, and only a repeat needs the comparison. | The check tries each key, and the index keeps its format. |

## Checks run after the function

A failed check must not be observable, since a non-reader cannot evaluate it. Throwing at the check would also shorten the read set of
the rejection's record, and so show which check failed. The function therefore runs to its end, and the peer then evaluates the steps in order.
Messages are functions that only the caller's peer runs. Placeholders in a message text were the alternative; they would have mixed users' text with a template.

An installed contract sends its expressions over the pipe, and the peer evaluates them. The child never holds a key, and sees an amount
only in a query or after a failed step.

## Reservations

The first version had exclusive debits, which read and rewrite the debit key. That needs no validator rule. But the harvest workload draws accounts with a
Zipf exponent of 0.8, so by calculation its busiest one gets about 100 debits a second at peak, against one per commit latency. Reservations therefore came at once.

| Option | Why not |
|---|---|
| The table's ID as read bounds in the result, with no new rule | The result is fixed before the bank's peer is chosen. Each change of peer costs a further execution, and two peers can endorse the same takeover. |
| The peer's ID as the table's | A restarted peer has forgotten its reservations, and must be able to say so. |
| Each of n peers may reserve 1/n of the balance | One peer's old reservation commits after the others have drained the account below it. |
| A table ID for each debit in the endorsement | 8 bytes for each settlement. Built instead: one ID and height for each endorsement, and 3 bytes for a debit whose table was discarded. |

Left open: a bank's first peer takes all its debits. [The queue and the bound](debit-queue.md) came later.

## Wrong guesses

- The first draft used the canonical text as the value of any argument. That would have turned the secret text "007" into "7". Now only the commitment is canonical.
- Padding a message to a multiple of 64 bytes is not enough: a balance's digits can move it across a boundary. Each number now counts as 40 characters.
- The contended record of a rejection holds bounds instead of a version for a key that only takes deltas. A credit of 0 stays within any bounds, so
  "insufficient funds" would have become final after a credit. Such a record now reads the version of every debited account.

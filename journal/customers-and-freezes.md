# Customers, confined identities and freezes

## Freezes

A debit must fail once the bank has frozen its account, and the owner must not be able to block the freeze. Bytes are counted from the result's encoding, not measured under load.

| Design | Bytes per debit | Why not |
|---|---|---|
| An unrecorded look-up, and the freeze rewrites the debit key to invalidate debits in flight | 0 | The owner guards the debit key, so it can block the freeze. |
| An unrecorded look-up alone | 0 | The owner can hold an endorsed debit and submit it after the freeze. |
| A recorded read of one key for each bank and owner, which every freeze rewrites | About 13 | Each freeze invalidates the debits of all customers of that owner. |
| **A recorded read of `freeze/<account>`, which only the bank guards** | 22 for `freeze/3/1/USD/main` | Chosen. It conflicts only with a freeze of that account. |

A bank could freeze a borrower and enforce the loan. A dispute would answer that, but needs an arbiter or a majority, so `repay_loan` ignores freezes instead, and does
not read the key: otherwise the bank could invalidate each repayment by rewriting it.

The confirmation of withdrawals is a policy of the bank, with exceptions for each owner. A flag on each account would be a million settings, and an owner evades it by paying another of its accounts.

## Customers

Letting the customer follow the title without an argument was the first idea. A clerk who mistypes a serial would then load out another farmer's grain, so each call states for whom it acts.
A customer is a flag bit in the holding, and a trailing field elsewhere, so a member's own records keep their bytes.

## Confinement

The confinement is a role, since roles already reach contracts, the sandbox and proofs. A new parameter of `enroll` would have needed a second version of the identity contract.

An encrypted value names its readers' members, not a customer. Putting the customer into its header would cost bytes in every block, and other members write those headers.
So the reader of a confined caller reveals nothing unless the contract names the owner, and `RevealSecrets` takes positions, from which the peer decides with its own blocks.
A preview is in no block, so its amounts are `null`.

Leaks that the first design had, all found by reading the paths:

- A repeat under another identity's reference returned its rejection with the balance, and "same request or not" confirmed a guessed amount.
- A bank's own customer got the correspondent's balance in "insufficient funds".
- A confined identity has the TLS key, so it can have an invalid transaction with copied secrets ordered under its own name. Only valid and rejected ones count.
- A warehouse, a holder and any third member can rewrite an offer, which its buyer does not guard. With any secret of the buyer's member as the price, one customer would have decrypted it for them.
  The header authenticates the writer, so a price now counts only if the receipt's holder wrote it.
- An identity reads the secrets of its own name's transactions, so enrolling a name again must not change its customer.
- The gateway cached its last block with the amounts that another token had revealed.

`CustomerScenarioTest` reproduced the last one. It also showed that the gateway took a peer's denial of one request for a revocation, and refused the token for 2 s.

## A million customers

Four members with one peer each and 512 MiB heaps, one run per size, at a load average above 130, so only about half of 20,145 offered payments committed and wall times mean nothing.
The balance index therefore held at most some 20,000 entries: this tests a million preloaded accounts, not a million that have been paid.

| Customers | A bank's peer: CPU seconds from its start to its first answer, three restarts | Its live heap afterwards |
|---|---|---|
| 10,000 | 10.2, 12.3, 12.5 | 20.1 MB |
| 1,000,000 | 10.0, 11.3, 11.9 | 20.9 MB |

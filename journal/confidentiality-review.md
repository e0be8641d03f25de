# Review of the confidential formats

A model that had not designed the mechanism reviewed it on paper, before the endorser was built, against the visibility
table and the nine rules. It is no proof, and no cryptographer has seen it.

## What holds

| Question | Answer |
|---|---|
| The commitment omits the header. Can a colluder copy a value and add itself as a reader? | No. Each wrap's pad covers the header, so an honest reader gets a wrong value key, and the commitment fails. |
| Can a writer give two readers different amounts? | No. Both must open one commitment, which takes a collision of SHA-256. |
| Can a rival guess an amount from its commitment or request tag? | No. The first has a random 128-bit key, and the second the member's key. |
| Can a member register another's public key? | It gains nothing: the pair key covers both IDs and key numbers. |
| Can a secret make peers diverge? | No. Flags depend only on the encoding. |
| Can a payment miss a correct guard? | No. Each leg changes a key that the guard must endorse, and it opens the amount first. |
| Can concurrent debits overdraw? | No. Each reads and writes the debit key, and credits only add. |

## Findings

| # | Rule | Attack or fault | Remedy |
|---|---|---|---|
| 1 | A rejection is true at its height | After a conflict, a record holds bounds instead of a version for a key that only took deltas. A credit is a delta of 0, so the bounds hold although it overtook "insufficient funds". | Such a record always holds the account key's version. |
| 2 | 8 | A removed member's public keys leave the configuration, so nothing that it wrote can be decrypted. | Keep the keys of former members. |
| 3 | 6 | The body's pad depends on the value key and header only. A value that a peer makes needs a deterministic key, and another snapshot can give it another plaintext. | Derive such a key from the member's key, the transaction ID and the plaintext. |
| 4 | 6 | Colluders plant a copy of a victim's value in a record that they guard, and have a bank that reads it compare it with their argument. | Refuse, from the headers alone, every operand that the caller cannot read. |
| 5 | Visibility | A refusal for a correspondent account is free and unrecorded, and the seller's bank cannot see the buyer's funds. Forty calls bisect that balance. | Check the correspondent's limit first, so that nothing above it leaks. State the rest. |
| 6 | 5 | X25519 fails on a point of small order, and a planted value can name any key. | Refuse such keys in a configuration. A read treats any such value as unreadable. |
| 7 | 4 | If the guard rule of a debit key differs from its account's, or a majority can replace a guard, an owner misses or cannot open a payment. | Require equal rules, and allow no payment with overridden guards. |
| 8 | | Canonical decimals turn the secret text `007` into `7`. | Commit to the canonical form, but encrypt the text as given. |
| 9 | 7 | The digits of a balance can move a rejection's message across a padding boundary. | Pad as if each amount had its full width. |
| 10 | 5 | A peer that gets a rotated key late has unavailable accounts for good. | Retry when a key arrives. |

Either end of a pair can forge a value that names the other as its writer. The header therefore proves no authorship;
only the transaction's signature does.

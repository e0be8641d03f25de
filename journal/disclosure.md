# Disclosing amounts to outsiders, auditors and successors

**One amount.** The signers of a proof must sign equal statements, and most cannot read the amount. The value key therefore stays outside the statement: the commitment
in the signed transaction authenticates it. That needed no change of a peer. The verifier refuses a value that is not in the transaction.

A proof of a report discloses nothing. Its statement is JSON in which the ciphertext is already `null`, and a balance has no commitment at all.

**All amounts.**

| Option | Result |
|---|---|
| The auditor as a further reader of each value | Rejected. It costs 18 bytes a value, covers no history, and every reader must endorse. |
| Pair keys instead of private keys | Rejected. They would lack each later member and each later key of the others. |
| The private keys, encrypted for the recipient with HPKE | Chosen. They sign nothing, and the same file serves a successor. |

The cost is that access to the past cannot be revoked. `wrap-keys` omits a key that no configuration lists yet, since that can be the one that is meant to end the access.

**Overdrafts under faults.** The accounts of the chaos load are well funded, so its audit could not have found a lost reservation. `DebitLoad` keeps one nearly empty.
With seed 3501, 6 rounds and 30 writes a second it took 389 debits and rejected 33, and the audit passed with all four members' keys. No chaos run was made with a weakened rule.

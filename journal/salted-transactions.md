# Keeping abandoned transactions unsubmittable

## Problem

The SDK may sign a new proposal for an operation only if the old one can never commit. A foreign
endorser knows the proposal and the result, and the creator's root signature becomes public as soon
as any other bundle under that root is ordered. So a rival could rebuild an abandoned transaction.

## Options (reasoned, not measured; sizes follow from the encoding)

| Option | Stored bytes | Verdict |
|---|---|---|
| One salt per bundle under the creator's endorsement (the starting design) | 16 per bundle | Has a hole. A bundle that drops one transaction as a bare hash discloses the salt, and the endorser that stalled can put the transaction back. Every dropped transaction would need an ordered cancellation. |
| Creator's organization endorses last | 0 | One more round trip and signing window for every transaction. |
| One salt per transaction beside the nonce | 16 per transaction | Safe, but the creator's leaf differs from the others', so a bare entry needs two hashes. |
| The nonce is the hash of the salt | 0 beyond a 16-byte nonce | Chosen. One more SHA-256 block per transaction. |

## Two related changes

The first draft of the leaf hash left out the client's signature, since validators skip it. A lying
orderer could then have corrupted it in a transaction that stays valid, and `audit` would have failed
on an honest ledger. The leaf hash covers it.

If endorsers signed whatever result they computed, a disagreement would give one position several
leaf hashes. Foreign endorsers instead receive the expected leaf hash and leave out what differs.
That also removes the results from their responses.

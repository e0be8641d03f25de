# Each customer has its own references

**Problem.** Confined identities shared their member's references, and a filter hid one side's outcomes from the other. Three bugs came from that
([one](bugs/offline-block-confirms-other-identitys-operation.md), [two](bugs/customer-settles-members-reference.md)): the filter needed the holder's block, three callers lacked it, and it could not stop a customer from taking a reference.

| Option | Verdict |
|---|---|
| Apply the filter everywhere, and refuse a confined cancellation of a pending request | A customer still ends the request with any rejected call under its reference, or takes the member's next invoice number in advance. |
| Refuse all cancellations of confined identities | They need them after a timeout or a 412. Rejections remain. |
| The SDK prefixes a confined identity's references | Changes what events show, shortens references, and the SDK does not know of a confinement. |
| Record the confinement in the index | Fixes only the offline block. |
| **A scope in the key of the member's reference index** | Chosen. It fixes all three, and the filter remains only for earlier holders. |

Validators are unchanged. They see an equal reference above `checked_height` and flag `REFERENCE_USED`; the SDK runs the operation again, and the own index finds it free.
The index learns the customer from the present state, because a name never changes its customer. The scope is the customer and not the identity, so a customer's second device repeats instead of paying twice.
Release 0.4.0 would not find the new keys, so they start with rules version 5.

**Cost.** One cached look-up of the identity for each own transaction. The member's staff can no longer look up a customer's reference, except in events and the replica.

# Encryption keys and secrets at the clients

Confidential amounts need a private key at every peer of a member, and a way for its applications to read their amounts in blocks.
None of these choices was timed.

## Getting a new key to the peers

A peer needs the key for the first block after the update that lists it. The other keys wait in `next/` until after their update, which is too late here.

| Option | Result |
|---|---|
| Push the key to the peers over gRPC | Rejected. A copy of a peer's TLS key, or a mistake in one access check, would then yield all of a member's history. |
| Derive all keys from one seed | Rejected. A rotation is the remedy for a stolen key, and the thief would have the seed. |
| Files that the operator copies, and a check at `config submit` | Chosen. The proposal writes the key to local peers, a peer loads new files each second, and the submitter asks the running peers for their public keys. |

One file per key, named for its public key, so that restoring an old backup over a directory loses nothing.

The first plan made a peer unready while it lacked any listed key. After `replace-keys` for a member that has lost everything, the old keys are gone for good,
and its peers could never become ready to move its titles. Only the newest key now decides readiness; an older one raises an alert.

Refusing the new configuration fields under rules version 3 looked natural, and would have been a fork: release 0.3.0 accepts any value in a field that it does not know.
The ledger ignores them under version 3, and only proposers and signers refuse them.

## Reading secrets

Clients hold no private key, so that revoking an identity ends its access. They ask an own peer for value keys, and decrypt and verify the values themselves.

A result lists its secret arguments and payments, but a record can hold other secrets, such as the total of an offer by the bushel. Only the contract knows where.

| Option | Result |
|---|---|
| Scan records for the marker byte | Rejected. Small integers after a chance 0xff parse as a header, and a member can craft records with thousands of overlapping candidates. |
| Fetch a missing key while formatting | Rejected. The call can fail after the stream's cursor has passed the event. |
| Run the contract's formatter once to list the secrets (`SecretLocator`) | Chosen. It is exact, takes one call per block, and the event is immutable when it is returned. Records with a marker byte are formatted twice. |

A stream whose peers lack a key waits instead of giving `null`, because a consumer would take that for another member's payment and skip it.

## Previews

The digest of a preview hashed the changes, whose ciphertexts differ in each attempt. Dropping them is wrong too: a deposit's changes are then equal for every amount.
The digest now replaces each argument's ciphertext by its index and readers, adds the plain arguments and the payments' accounts, and omits the versions of debit keys.

## Mistakes

The configuration rules first called `EncryptionKey`, which closed a package cycle that `LayeringTest` reported.

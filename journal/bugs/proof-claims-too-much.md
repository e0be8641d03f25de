# A proof claimed more than it showed

**Found by** testers (models), by reading. A member's own peer can endorse anything for the keys that it alone guards.

| A proof that verified said | Cause | Fix |
|---|---|---|
| The admin signed, with a key that had been replaced | The verifier took the keys of all earlier configurations. | Only the keys in force at the block count. |
| A revoked identity signed | The verifier ignored `is_revoked`. Found while fixing the first. | Refused. |
| An identity was revoked, while its record stayed | Peers check the results of grain only. | The verifier compares the written record with the arguments, which also covers existing files. |
| An installed contract's function ran | Nothing checks that result. | The claim has `isResultChecked` and the endorsers, and the commands print what is not proven. Likewise for the signature and result in statements of 0.1.0. |
| A holder's text is the warehouse's `memo` | Release 0.2.0 signed that. | The file still verifies, and gives the text as `legacy_memo`, if the network ever ran grain version 1. |

The reverse also occurred: `present_documents` with a bill of lading and a `warehouse`, which it ignores, had no proof, because the
check resolved that name. It now resolves only the names that it needs (`ReportsTest`).

Running an installed contract's `checkEffects` was not chosen: its default checks nothing, so the claim needs the flag anyway.

The first fix also refused true proofs, which a second tester (a model) showed on real processes: 0.2.0 exports an admin's
transaction after `rotate-keys --admin`, and its statement does not name the block's configuration. Before rules version 3, such
a file now verifies, and says that the signature is not proven. So does one of a transaction in flight during the rotation.

**Cost.** `VerifiedProof.ValidTransaction` has three more components.

**Tests.** `ProofClaimsTest`, `ReplacedAdminKeyTest`.

## Validators check no client signature

That lets no member act in another's name. `ENDORSEMENT_MISSING` requires an endorsement by a peer of the organization that the
proposal names as its creator, also for cancellations and rejections, and that organization is the guard of its identity records.
Every correct endorser checks the client's signature. So an unsigned grain transaction needs the creator's own peer and every
other endorser to be faulty, and those can already write any value to the keys that they guard, with a signature or without.

What remains is inside one member: whoever holds its peer's signing key can write its identity records without the admin key.
A signature check in the validators would not stop that, since they run no contract: any identity's signature, with that peer's
endorsement, writes the same record. The audit reports an unsigned transaction, and none has a proof.

**Follow-up.** `--json` first had the three new fields within `transaction`. The promise check failed 42 proofs, since it compares that
object with the ledger's transaction, as a user's program may. They describe the proof, and now stand beside it.

# Admin tokens got 403 after a rotation of the admin key

**Found by** two testers (models), under load: 7 to 75 requests got 403 within seconds of `config submit`. It is a remainder of H16.

**Cause.** Peers require the new key from the update's block on. The gateway signed with `keys/admin.key`, which `config submit`
replaces only afterwards. If another member submitted, the refusals lasted until `member sync`. A request also kept the key
of its start, and an SDK program the key that it had loaded.

**Fix.** An admin from `ClientIdentity.load` signs with the key that the client's verified configuration lists, from `keys/` or
`next/keys/`. Transactions, cancellations, queries, previews, reader credentials and approvals all select the key in that way.
After a refusal under a later configuration, the client fetches that and signs again. An identity with an explicit key, an enrolled
identity, and a directory without the new key follow nothing, and are refused as before.

**Not chosen.** The [event stream's wait](rotation-ends-event-stream.md) for the file, on every route: no timeout
suffices if another member submits, and SDK programs would still fail.

**Cost.** `ClientIdentity` is no longer a record. A process that cannot read `next/keys/` is refused until it gets the new key.

**Tests.** `AdminKeyRotationTest`, whose four tests failed before. `CallCompletionTest.signsACancellationAgainAfterAnAdminKeyRotation`
fails if a pending cancellation keeps its signature.

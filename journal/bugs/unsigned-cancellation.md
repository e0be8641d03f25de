# A revoked application wrote entries in the admin's name

**Found by** a tester (a model).

**Symptom.** With only its TLS key, a revoked application got an unsigned deposit of `admin` onto the ledger as
`CANCELLED`.

**Cause.** The endorser checked only the connection before it endorsed the cancellation of an ID, so that a revoked
creator could cancel.

**Fix.** A cancellation needs the signature of an identity that is enrolled now. The pending transaction of a revoked
one gets `IDENTITY_CHANGED` when it is ordered.

**Cost.** A transaction whose key is revoked or rotated in flight cannot be cancelled by its ID. If an update has also
voided it, its call ends as `Unresolved`. Orderers are state-blind, so a TLS key can still order entries that fail stage
1, until its root is rotated.

**Tests.** `SessionServiceTest.cancelsAnIdOnlyWithTheSignatureOfItsEnrolledCreator`.

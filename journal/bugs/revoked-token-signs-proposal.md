# A revoked governance token got the admin key's signature

**Found** by a tester, which is a model, on real processes. A gateway was cut off together with one peer. Seven seconds after `token revoke`, the token had it sign a proposal, which later took effect.

**Cause.** The only peer that answered had missed the revocation. [Authority keys](../authority-keys.md) cover transactions, and a signature is none.

**Fix.** The gateway first orders the cancellation of a random reference under the token, so validators decide.
A second tester still got a signature under rules version 4, whose validators do not check tokens, because the last check accepted a look-up that was 4 s old. The gateway now looks the token up again after that cancellation.

**Cost.** One transaction for each signature. While nothing is ordered, only `config sign` can sign.

**Test.** `GovernanceApiTest`, `RevocationTest.approvalLooksUpItsTokenAfterTheOrderedCancellation`.
On real processes, under rules versions 4 and 5, a gateway that was cut off with one peer answered 503, with or without a link to the orderer, and 401 afterwards.

# A revoked token stored an approval request

**Found** by a tester, which is a model, on real processes. A payment above `approval_above` waited for its `Min-Height` while its token was revoked. It got 428, and a manager's approval paid it.

**Cause.** The request is stored by a second operation, which lacked the listener that checks the token.

**Fix.** It has that check and the token's ID. It also gets a reference, since validators check tokens only for those. That costs one entry of the reference index.

**Test.** `IdentityLimitsTest` revokes the token after the request's endorsement.

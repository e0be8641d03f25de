# A revoked token paid through a peer that was behind

**Found** by a tester, which is a model, on real processes. One of two peers was cut off. Seven seconds after `token revoke`, the token made a deposit at a gateway with its own directory.

**Cause.** The gateway took "not revoked" from any one peer at any height, and nothing else checked tokens.

**Fix.** A proposal names its token to the own endorser, and validators cover the blocks that the endorser lacks: see [authority keys](../authority-keys.md).
For reads, and before rules version 5, the look-up first asks all own peers for their heights.

**Cost.** While one own peer is silent, the first request of an idle token waits up to 1.5 s.

**Tests.** `AuthorityVersionsTest`, `IdentityLimitsTest`, `LaggingPeerTest`.

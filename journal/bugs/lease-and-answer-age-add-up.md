# A peer's lease and the age of its answer added up

**Found by** a tester, which is a model, on real processes.

**Symptom.** A gateway and one peer were cut off for 5 s. Afterwards, 8 of 12 revoked tokens read new balances at that gateway, up to 6.8 s after their revocation. The promise is 5 s.

**Cause.** The peer answered "not revoked" for the rest of its read lease, and the gateway trusted that for 4 s more, also for another peer's data.

**Fix.** The answer states the rest of the lease, and expires with it. The time counts from the request, so a pause of the gateway does not extend it.

**Rejected.** A peer could refuse look-ups below a fixed rest of its lease, but a lease that is passed on by a sibling is often that short. A token check in each query would not cover reports and streams.

**Cost.** A peer with less than 2 s of its lease gets up to four look-ups a second for each token in use. One of 0.4.0 has no lease, so its answers keep their 4 s.

**Tests.** `RevocationTest.answerOnATokenExpiresWithThePeersLease`, `LaggingPeerTest.tokenStatusIsValidUntilTheEndOfItsPeersLease`, `SessionServiceTest`.

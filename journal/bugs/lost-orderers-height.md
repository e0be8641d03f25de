# Orderers waited for the height of a lost orderer

**Found by.** A tester, which is a model, in one of two runs on real processes.

**Symptom.** After `vouch --continue-from-peers`, orderers voted but were not `ready`, and admitted no bundle.

**Cause.** `StatusExchange` kept the height that the lost orderer had reported until the store reached it. Without bundles it never did.
`BlockFetcher` had the same mistake: it kept a lost orderer's later range, and would have stopped with "the chain has forked" at its height.

**Fix.** While a quorum runs, the reports of an orderer that has been silent for 5 s are dropped. A silent source's early ranges are dropped too.
The reports only decide readiness and admission, not what is signed.

**Rejected.** Dropping them at the vouch misses the orderers beyond the vouched quorum. Dropping them without a running quorum makes a
cut-off minority ready below a height that it knows.

**Cost.** None.

**Test.** `LostOrdererTest`.

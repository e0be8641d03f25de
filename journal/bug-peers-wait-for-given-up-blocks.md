# Peers waited for blocks that a vouch had given up

**Found by** a tester, which is a model.

**Symptom.** A peer had seen the signed head of an orderer that could not supply its blocks, and was then lost. After
`vouch --continue-from-peers` for the others, the peer stayed not ready until its restart.

**Cause.** A peer is not ready below a header that is proven final (`KnownHead`), and it does not learn of a vouch.

**Fix.** The procedure in docs/rejoin.md now restarts such peers. The code is unchanged: a peer that dropped a final header
because other orderers show less would answer from a restored orderer's [second chain](bug-restored-orderers-fork.md).

**Test.** None is new. The tester's script showed that the restart ends the wait.

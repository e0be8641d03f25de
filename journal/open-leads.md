# Unsettled leads

Testers, which are models, listed these while they tested 0.2.0 and its fixes. Each is from reading, unless stated.
[known-bugs-status](known-bugs-status.md) has the settled ones.

## Ordering
- An emptied orderer with an outdated `updates.bin` asks for no witnesses of old blocks (`BlockFetcher`).
- Seen in one of two runs: after `vouch --continue-from-peers`, orderers wait for a lost one's height. `StatusExchange` keeps `unreachedReports`.
- Seen once: after such a vouch discarded an update, new proposals were stale. The member's `updates.bin` probably keeps it.
- Former signers can stop a node that catches up with an unknown `format_version`. `BlockFetcher.applyRepair` needs no witness or hash link.
- `ElectionBackoff.onLeaderContact` resets at the first append, which may explain the starved elections below.
- `RestartScenarioTest.emptyOrderersFetchTheBlocksOfARemovedOrdererFromThePeers` became weaker when headers got a third signer: it
  probably needs no witnesses now. An equally strict version must replace two orderers.
- After a fork, a peer that shows the longer, discarded chain stops starting orderers until the next update.
- An orderer that continues from the peers may fetch the whole ledger before it prunes.
- Seen once: with 1.5 cores for 18 processes, a bare `raft` quorum reached term 55 without a commit. A second try made 14 commits in 100 s.
- Seen: replacing an orderer logs an error with a stack trace at the others.
- Not tried under `bft`: restores of orderers under load.

## Peers and tools
- `Recovery` can learn an update of a discarded chain.
- A clock far ahead at the first start after a halt makes live blocks need confirmation until that time.
- Seen once: a ledger reopened in `HistoryRecoveryTest`, for an unknown reason.
- The reference filters grow by 2 bytes of memory per reference, without a bound.
- Reproduced twice: two liars of seven halt a peer that missed the growth from four. `ForkDetector.recordConflict` takes the stale
  `updates.bin` as current.
- Seen once: two peers with expired certificates stayed `ready` one block behind.
- A failed attempt to audit the indexes' entries rejected a good ledger. `IndexAuditTest` may be wrong, if its ledgers share transaction IDs.
- A node with a port from 20000 to 32767 can fail to bind it during another process's warm-up.
- Not tried: systemd, XFS, readmission under the old ID.

## Clients and contracts
- Seen once: just after a peer's kill, a transaction that did not need that member failed for 10 s.

# Unsettled leads

Testers, which are models, listed these while they tested 0.2.0 and its fixes. Each is from reading, unless stated.
[known-bugs-status](known-bugs-status.md) has the settled ones.

## Ordering
- An emptied orderer with an outdated `updates.bin` asks for no witnesses of old blocks (`BlockFetcher`).
- Continuing from a head within a decision of several blocks applies its `resumeIndex` to another decision (`BlockAssembler.isResumed`).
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
- `BackgroundWriter` reports a failure only at the next block.
- Attestations of all members share one thread, with at most 8 calls each; the delay is unmeasured.
- A node with a port from 20000 to 32767 can fail to bind it during another process's warm-up.
- Not examined: a concurrent `member sync`; a recovery key that the signers do not see; `doctor`'s network ID.
- Not tried: certificates that really expire, systemd, `move-node`, XFS.

## Clients and contracts
- A forged result of an installed contract may fail the other calls of its request.
- `proof export` looks up the status for 10 s, whatever `--timeout-s` says.
- Seen once: just after a peer's kill, a transaction that did not need that member failed for 10 s.
- No test rolls a report's sums back across a contract upgrade.

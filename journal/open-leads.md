# Unsettled leads

Testers, which are models, listed these while they tested 0.2.0 and its fixes. Each is from reading, unless stated.
[known-bugs-status](known-bugs-status.md) has the settled ones.

## Ordering
- Seen: with fsyncs of 1.5 s at all orderers, leaders keep changing, although the height rises. `raft` took 8 terms for 5 blocks in 135 s.
- Seen once: with 1.5 cores for 18 processes, a bare `raft` quorum reached term 55 without a commit. The
  [likely cause](bug-raft-backoff-resets-too-early.md) is fixed, but that run was not repeated.
- Seen once: just after the upgrade from 0.2.0, three of four intact `bft` orderers did not resume within 80 s without the fourth.
- After a false `vouch --continue-from-peers`, f + 1 witnesses [suffice for blocks of 0.2.0](bug-orderer-trusts-too-few-signers.md).
- An orderer whose disk hangs on an idle network may start no disk operation, and so stay ready.
- The fixes against forged headers ran with lying orderers only in simulations.

## Peers and tools
- Seen once: a ledger reopened in `HistoryRecoveryTest`, for an unknown reason.
- Seen once, at a load average of 100 to 200 on 32 cores: `BenchmarkTest` had one of 122 gateway reads unanswered. Its outcome was not kept.
- `TrustRule` counts members without peers. If a third or fewer run peers, no snapshot is accepted, and a peer replays instead.
- A start deletes a reference run with a damaged page. An organization's only peer is then not ready while those blocks are offline.
- Not tried: systemd, XFS, lying snapshot sources as real processes, and an upgrade with a grain JAR, an offline archive or a full disk.

## Clients and contracts
- Seen: a rival's flood of rejected calls cut a holder's rate on one receipt from 28 to 6 a second.

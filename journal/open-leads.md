# Leads that nobody has reproduced

Testers, which are models, listed these while they tested 0.2.0 and its fixes. Each is from reading, unless stated.

## Ordering
- Any one holder, also a lying orderer, can make a plain `vouch` fail as `old_disk`. A plain vouch ends at a fetched update.
- Under `raft`, a kill between a truncation and the next flush leaves an intact disk below its marker.
- A forked peer that is ahead stops an orderer. The model assumes that every reachable peer answers; the code waits 5 s.
- Seen: after the fork procedure, `markers` stayed `suspended` after one update, against rejoin.md.
- Seen once each: an asymmetric `raft` partition allowed 3 commits in 30 s; a blocked orderer reported `current` and `leader`.
- A start without headers loads up to 24 MiB per lane. Ratis's log writer can outlive a close if an fsync takes over 3 s.
- `restart-markers.pml` delays fewer requests than it did for the earlier protocol; the unbounded case did not finish.
- Not tried: lying marker holders, and restores of orderers under load or with archived blocks.

## Peers and tools
- Seen: the audit passes a backup without a snapshot chunk, a truncated archived `.offsets` file, and a peer whose last
  segment was deleted. Unreadable orderer headers are only a warning.
- A removed node's TLS key speaks for a replacement with its name. Clients keep connections under a retired root.
- `UpdateSelector` can adopt, or stop on, an update that was approved but never ordered.
- A forged header of a later configuration ends a striped replay without marking its source.
- `backup` copies `updates.bin` and the reference index before it checks the chain. One peer's word satisfies `requireCopyOfAbsentLog`.
- A backup and a recovering peer can evict each other's snapshot. `restore` refuses a `data/blocks` with only `lost+found`.
- The systemd unit should make a linked archive read-only. The guide's `tar` restore revives revoked tokens.
- `cluster down` returns when the locks are free, just before the processes are gone. A killed command can leave
  `keys/.N.tmp`. YAML text such as `2026.10` becomes `2026.1`.

## Clients and contracts
- `status ID --expiry-height H` with a wrong H can call an old committed transaction `expired`.
- Another member's rejected calls take turns at a hot key; a flood of them is untested.
- Proofs of 0.2.0 that give a holder's text as `memo` should still verify. A forged identity transaction gets a proof.
- A bank can open a requested loan just before its maturity, and enforce at once (seen once).
- A rival bank can break a member's `accounts` report with 10,001 accounts. A page that takes over 10 s never completes.
- A flood without a token can make `/healthz` answer 503. A half-closed HTTP client gets no response (seen once).
- `contract list` calls a damaged JAR installed.

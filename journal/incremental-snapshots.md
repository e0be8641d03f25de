# Incremental snapshots and backups

## Problem

A peer that was 25 s behind after a slow disk chose a snapshot, by a replay rate that it had measured on
that disk. It took 100 s, while seven other peers each hashed their whole state.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Upkeep at every peer | Objection |
|---|---|---|
| A Merkle tree over key ranges | A hash per changed leaf | Changes are uniform: 10 million of them among 40 million keys touch every leaf of 64 rows. |
| A lattice set hash | Two expansions of 2 KiB per write, and a read of the old value | Doubles the store's CPU time, brings values back into validation, and verifies no single chunk. |
| Bases at agreed heights, hashed during their merge | 35 ns per merged row | All peers merge at once, and sources must keep a second base. |
| The rows whose version is above the requester's height | Deletions keep their height | An empty peer gains nothing. |

Versions are part of the state, so that set of rows is the same on every peer, and plain SHA-256 over its
chunks keeps the manifest collision-resistant. It applies to a state at any height from its base on, so the
replay can continue during the download. A peer whose state had diverged would take the right commit hash
over wrong rows, so the manifest binds the commit hash at the base.

An empty peer loads `initial-state.bin` and takes the changes from there, if that is predicted to be faster.
Otherwise its sources still hash all that it downloads.

## Measurements

These runs were on a shared machine; [the sizing page](../docs/reference/sizing.md#growth-of-the-state) has later ones. After 380,000
transactions a source hashed 15 MiB in 1.0 s instead of 842 MiB in 46 s, and on four times the keys 16 MiB
instead of 3,359. Compressed chunks by themselves cut the whole state of 40 million keys from 2,170 MiB to 842.

The whole state of 160 million keys took 383 s, at a load average of up to 120. A source counts waiting for a
core as work, so it backs off on such a machine: minutes later, one source alone gave a backup the same
snapshot in 136 s. The same path has not been timed on separate machines.

## Choosing

The planner compares the time of each method to the present head, with the higher of the replay rates over 2 s
and 15 s. A measured rate can start a download, but only the nominal rate pauses the replay, since a paused
replay could never show that its disk has recovered. A snapshot includes the window's blocks, so a peer within
the window never takes one.

## Backups

A chain of incremental snapshots would repeat the window's blocks in each link. The blocks already are the
increment, so a backup appends them, and replaces its one snapshot once they are as large as the state. It
appends block by block, since two peers' segments can have different boundaries.

## What failed

After `fetch-snapshot` with the organization's other peer down, a peer never became ready: its reference index
needed the old blocks, and their backfill needed that other peer's word. The admin's word now covers the backfill.

## Installing during the download

An empty peer's cores were idle while its sources hashed. It now writes its tables from the prefetched chunks, and keeps
them if the signed manifest has their hashes. [An earlier estimate](catch-up-time.md#what-did-not-pay) had rejected this,
when uncompressed chunks filled the disk's bandwidth. A peer that has a state still installs afterwards, so that it never loses one.

With 40 million keys on a shared machine, the installation after the download took 8.4 s before and 0.9 s after (one run each).
On the reference machines with 160 million keys, at peak, a source hashed 3,422 MiB in 143 s during a merge
into its base, and the installation ended 5 s later (one run).

The sources' work is unchanged, about 150 ns a row on a shared machine. A third of it recodes values, and under a tenth is
SHA-256. Hashing table blocks as they are would need boundaries that depend only on content, and after 5% of the rows have
changed, 80% of the blocks would need recoding anyway. It was not built.

The planner's rates were not adjusted, which may have been a mistake. In two runs on the reference setup, an emptied peer that still had
`initial-state.bin` loaded it and fetched 480 MiB of changes, which its sources hashed in up to 27 s, at under half the assumed rate. It was
ready after 62 and 65 s, against 51 s for a whole state in an earlier run. A peer 10.3 million transactions behind took 53 and 47 s.

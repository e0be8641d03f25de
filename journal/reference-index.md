# The permanent reference index

## Problem

As state keys, references cost every peer about 5 µs and 75 to 120 bytes each, although only the creator's endorser needs an
old one. [The manual](../docs/reference/references.md) describes the result.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Store | A second state store: its keys stay in memory, about 9 bytes each | Sorted runs behind Bloom filters, 2 bytes each |
| Record | 32 bytes without the transaction ID: a repeat's answer would change once the block is offline | 64 bytes |
| Filters | Mapped files: state pages would evict them, and a damaged bit would report a used reference as free | Checksummed, and copied into memory after the start; look-ups read the disk until then |
| Catalog | A manifest, with one recovery path each for a crash, a snapshot, damage and the upgrade | File names are spans of heights. Whatever they do not cover is a gap, and one loop fills gaps. |
| Transfer | Streaming the holders of a span: the source merges and the receiver rebuilds a filter | Copying a whole run; overlaps are allowed, and merges remove them |
| Version 1 keys | Deleting them: a change of every peer's state in one block | They stay, and seed the index |

## Result

At 75,000 tx/s on the reference setup, merging took at most 1.9% of a core. The busiest organization's index had 318 MB
after 21 million transactions of the network. The gain is [measured separately](gains-by-mechanism.md).

One assumption was wrong: that an organization's last running peer could always backfill its blocks. After
`fetch-snapshot`, the backfill waited for a peer of its own organization, so the index never became complete. The admin's
approval now covers the backfill too.

## An empty peer

The open index filled its gaps only after the snapshot, and each installation of one abandoned a running copy. The recovery
now copies the runs while it builds the state, with four requests in flight. That also replaced the special case for a
preloaded run at height 0.

On the reference machines (one run), 9.9 GiB took 216 s, 63 s longer than the state. The replay took 57 s more, and the peer was ready
after 276 s. The estimate had been 220 s: it assumed the source's limit of 60 MiB/s, and the copy reached 47. A higher limit, and
replaying during the copy, were not tried.

The two Bloom filters stay apart, since they share only the idea: the state's tests one word on the heap and passes 0.5% of absent
keys, while this one takes a cache line for 0.1%. The merge rule is now shared with the status index.

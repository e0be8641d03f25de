# Unsettled leads

Testers, which are models, listed these while they tested 0.2.0 and later releases. Each is from reading, unless stated.
[known-bugs-status](known-bugs-status.md) has the settled ones.

## Ordering
- An emptied orderer without `has-run` that the last update added escapes `isEmptyDiskOfEarlierOrderer`. Without `halt-resolution`, a commit could precede `dropRecordIfChainIsAdopted`.
- A peer on a discarded chain could endorse transactions whose read versions collide with the kept chain's.
- `CommitStall` and `LinkWindow` have not run at full size. Compare overload and a power loss with and without them.
- `discarded-chain` holds no hash. So an emptied orderer can fetch a discarded chain from a peer that was not emptied, if that chain is no longer than the kept one, or the peer shows a false head.
- A later member's peer shows its headers only at an orderer's latest address, and a restored orderer may listen at an earlier one.
- Seen in two of four runs at full size, and not in the latest: after a power loss, orderers limit a correct lane for some seconds.
- The fixes against forged headers ran with lying orderers only in simulations.
- A restarted bare quorum may [also wait](bugs/holder-missed-own-peer-change.md) if only an intermediate
  missed epoch had other foreign peers, or if a marker's owner is down throughout its holder's catch-up.
- A provisional write confirms a marker only in memory, and an answer with `confirmed_epoch_count` 0 is not renewed after the first write to that holder.
  Both only make a holder abstain, so they can cost a wait, but accept no old disk.
- Seen: a bare quorum with one slow orderer [refuses operations at peak](reference-runs-0.4.md#the-releases-figures). The recovery from a power loss got longer, perhaps through the wait for cold peers.
- On a file system without creation times, a restore in place with `cp -a` could pass for the original. On one whose inodes change at a mount, every start looks like a copy.
- A restart during the wait after a long outage begins that wait again. Holders of 0.4.0 report no continuous run, so they cause that wait too.
- Seen once: after a step of 30 minutes on all clocks, commits returned after 20 s.

## Peers and tools
- Seen: a cluster without a warm-up carries [40% of 0.3.0's rate](../docs/reference/performance-single-machine.md#capacity-of-a-new-cluster), and 500,000 signers overload it. Endorsement and the compiler are most of the gap.
- Seen: the history of a 2-core peer that loses a fifth of a core to its host falls behind at 12,000 tx/s.
- Seen once, on a starved host: `BenchmarkTest` missed one read, [probably refused as overload](checks-after-0.2.md).
- Seen: above 512 MiB of heap, Netty retains freed direct memory. A peer with a heap of 576 MiB and a budget of 144 MiB reached 303 MiB.
  No crash was seen: the JVM's limit is the heap's size, and a failed allocation of the transport [closes one connection](bugs/direct-memory-hang.md).
- The snapshot check makes [one call per pending height](bugs/paused-sibling-stalls-snapshot-check.md), with the ledger closed. Its duration with many heads is not measured.
- Seen once in four rounds, and its log is lost: a peer whose snapshot contradicted a head was neither ready nor halted after 120 s, and then gave no status.
  A peer that halts while its ledger is closed exits, which explains the missing status; one more round ended so, and the 120 s did not recur.
  A peer that keeps a forked chain after its `halt` is deleted stays in that state, since `halt-resolution` makes it ignore the older headers. It answers nothing.
- Seen: `fetch-snapshot` reused a snapshot below the peer's own height, from which the peer recovered. Another attempt failed for a stale height.
- Seen twice, on a busy machine on which other tests could take the same ports: a new cluster was not ready within 150 and 180 s. The logs are lost.
- Seen: no snapshot can be fetched while its sources have blocks of the expiry window offline.
- Not tried: systemd, XFS, lying snapshot sources as real processes, and a RocksDB store of 0.1.0 on a `noexec` volume.
- Seen: a restarted peer that gets all of its member's load at once [delays operations by 3 to 6 s](transitions.md) at 8,000 tx/s. It is `ready` before its code is compiled.
- Seen: a removed peer that runs through its member's readmission refuses queries as those of another organization. A rerun showed that its status is not ready.
- `member kubernetes` compresses `updates.bin` with a window of 32 KiB, so a network of over about 20 members still exceeds a secret after some dozens of updates.
- `config sign` and `doctor` do not check that a member holds the private keys of its entry.
- A readmitted member's earlier references are free again. A gateway on read-only tokens cannot end them at a readmission.

## Clients and contracts
- The queue reports of an installed contract could hold back grain's backlog.
- `BaseLag` can rise repeatedly if the peers' capacity is near 500 tx/s. A client's check of a collector's stall probes only one other peer.
- Authority keys change without an event.
- A transaction that fails the first stage of validation is public but still `PENDING`, so [a copy of its proposal](bugs/copied-proposal-reads-rejection.md) is executed until it is cancelled.
- Seen: a gateway's streams stall while its round trip is 1.7 s or more, often without a `failure`.
- `UnsettledPreviews` ignores the scopes of references, so a customer's equal key may clear a clerk's warning.
- Seen: a member's own malformed identity record makes its `list_identities` give 502.
- No report shows which loans to a bank's own customer still need `protect_loan`.
- Seen: while a replica's peer runs 0.4.0, a former member's rows stay under the newcomer's name. Records of a key that is lost for good slow the healing of others.
- Seen: a proof cannot disclose a permit's secret argument by name.

## History and replicas
- Seen at full size: after a snapshot, a history waits for the whole backfill, which took 137 s.
- A fallback history may end while a keeper that has installed a snapshot cannot yet answer for past heights.
- Seen: a first load below the history's start printed no reason for 20 s.
- Two transient failures of a formatter leave a replica's record undecoded for good. A pause of its process for 35 s did not cause that.
- Transactions with 125,000 empty events may make a replica lag without bound. An installed indexer may get the whole return value for each key.
- Seen twice: on cores that the host starved, a history fell behind at peak, and reports took 8 and 27 s. Whether the pacing by idle time is worse there than that of 0.4.0 is unknown.
- Seen: `pending_actions` 10 million transactions back takes [up to 1.6 s](history-cost.md#the-cursor). [A change against it](history-cost.md#empty-ranges) has shown no gain yet, and needs a run at full size. The history's present limits were not measured in overload, or on one core.
- The audit takes grain's terms and sums from the contract's own indexer, so it cannot find a mistake in that.
- A report does not detect a history's file that was changed with a valid checksum. Only the audit does.
- No test cuts the power under a history's store, which RocksDB writes natively. A copy of a running store and truncated manifests stand for that.
- A stream or replica that catches up over small blocks of an installed contract makes a blocking call to its formatter for each. That was not timed.
- Seen once under load: the audit of a running peer missed block 1. The assumed cause, a `backfill` file whose gap was already closed, is fixed; the original race was not reproduced.

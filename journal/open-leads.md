# Unsettled leads

Testers, which are models, listed these while they tested 0.2.0 and its fixes. Each is from reading, unless stated.
[known-bugs-status](known-bugs-status.md) has the settled ones.

## Ordering
- Seen once: with 1.5 cores for 18 processes, a bare `raft` quorum reached term 55 without a commit. The
  [likely cause](bugs/raft-backoff-resets-too-early.md) is fixed, but that run was not repeated.
- After a false `vouch --continue-from-peers`, f + 1 witnesses [suffice for blocks of 0.2.0](bugs/orderer-trusts-too-few-signers.md).
  A forgery also needs an outdated `updates.bin`, more liars than that configuration tolerates, and no correct peer that answers. Without this exception, such a ledger could not be continued at all.
- The fixes against forged headers ran with lying orderers only in simulations.
- A restarted bare quorum may [also wait](bugs/holder-missed-own-peer-change.md) if only an intermediate
  missed epoch had other foreign peers, or if a marker's owner is down throughout its holder's catch-up.
- A provisional write confirms a marker only in memory, and an answer with `confirmed_epoch_count` 0 is not renewed after the first write to that holder.
  Both only make a holder abstain, so they can cost a wait, but accept no old disk.
- Seen: an orderer that is stopped with [provisional markers](changed-tests-0.4.md#a-founders-provisional-markers) and misses an update reports `marker_peers`, although by reading only a vouch helps.
- Seen: a bare quorum with one slow orderer [refuses operations at peak](reference-runs-0.4.md#the-releases-figures). The recovery from a power loss got longer, perhaps through the wait for cold peers.

## Peers and tools
- Seen: a cluster without a warm-up carries [40% of 0.3.0's rate](../docs/reference/performance-single-machine.md#capacity-of-a-new-cluster), and 500,000 signers overload it. Endorsement and the compiler are most of the gap.
- Seen: the history of a 2-core peer that loses a fifth of a core to its host falls behind at 12,000 tx/s. By reading, its pacer also ignores the processes of installed contracts.
- Seen once, on a starved host: `BenchmarkTest` missed one read, [probably refused as overload](checks-after-0.2.md).
- Seen: above 512 MiB of heap, Netty retains freed direct memory. A peer with a heap of 576 MiB and a budget of 144 MiB reached 303 MiB.
  No crash was seen: the JVM's limit is the heap's size, and a failed allocation of the transport [closes one connection](bugs/direct-memory-hang.md).
- The snapshot check makes [one call per pending height](bugs/paused-sibling-stalls-snapshot-check.md), with the ledger closed. Its duration with many heads is not measured.
- `absent_blocks` may show falsely at a lagging peer whose delegate and probe targets lag too, which needs more than 64 peers. Without a
  delegate it does not (`SynchronizerTest.headThatTheOrderersStillShowIsNotReportedAsAbsent`).
- By reading: a ready own peer that is cut off gives `doctor` an outdated configuration.
- Seen once in four rounds, and its log is lost: a peer whose snapshot contradicted a head was neither ready nor halted after 120 s, and then gave no status.
  A peer that keeps a forked chain after its `halt` is deleted stays in that state, since `halt-resolution` makes it ignore the older headers. It answers nothing.
- Not tried: systemd, XFS, lying snapshot sources as real processes, and a RocksDB store of 0.1.0 on a `noexec` volume.
- Seen: a restarted peer that gets all of its member's load at once [delays operations by 3 to 6 s](transitions.md) at 8,000 tx/s. It is `ready` before its code is compiled.

## Clients and contracts
- Seen in 1,083 calls of one run: debits of a nearly empty account that is refilled meanwhile time out as `CONFLICT`. No account was overdrawn. By reading, [that follows from the queue](debit-queue.md#an-account-that-credits-keep-refilling).
- Seen: HTTP 428 names no height, and `token list` still shows a token that another gateway revoked.
- An atomic transaction's rejection can quote another deadline than the one that fails first at its block time: `CallSequence.convertRejection` omits the time bounds of the earlier operations. `AtomicDeadlineTest` shows it. A fix changes the result's bytes, so it needs a rules version.
- Seen: a proof cannot disclose a permit's secret argument by name.
- By reading: under rules version 3, only the SDK and the command refuse a confined identity. A raw `identity enroll` with that role gives one that 0.3.0 does not confine.
- By reading: a JAR's slow check or report delays other contracts' proofs, and a hanging formatter all of its member's event streams.
- `import payments` checks each row alone, so a file that exceeds the balance is paid in part.

## History and replicas
- A history that follows live takes 40 to 80 µs of CPU per transaction, where the aim was 30. [history-cost](history-cost.md) lists what is left to try.
- Seen: `pending_actions` 10 million transactions back takes [up to 1.6 s](history-cost.md#the-cursor). [A change against it](history-cost.md#empty-ranges) has shown no gain yet, and needs a run at full size. The history's present limits were not measured in overload, or on one core.
- The audit takes grain's terms and sums from the contract's own indexer, so it cannot find a mistake in that. Postings only have to add up, and block times only have checksums.
- A report does not detect a history's file that was changed with a valid checksum. Only the audit does.
- No test cuts the power under a history's store, which RocksDB writes natively. A copy of a running store and truncated manifests stand for that.
- A stream or replica that catches up over small blocks of an installed contract makes a blocking call to its formatter for each. That was not timed.
- Seen once under load: the audit of a running peer missed block 1. The assumed cause, a `backfill` file whose gap was already closed, is fixed; the original race was not reproduced.

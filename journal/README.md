# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes
the code of its time; the [manual](../docs/README.md) describes today's.

[bugs/](bugs/) has one record for each bug. [known-bugs-status](known-bugs-status.md) lists the settled cases, [open-bugs](open-bugs.md) the open ones without a test, and
[open-leads](open-leads.md) the unconfirmed ones.

## Ordering

- [Which Byzantine protocol](bft-protocol.md)
- [Running Ratis under the rejoin rule](ratis-integration.md)
- [Are Ratis's acknowledged votes and entries durable?](raft-durability.md)
- [Lanes, assembly and backpressure in the orderer](ordering-lanes-and-assembly.md)
- [Envelopes, windows, pipelining and lanes in the orderer](orderer-envelopes.md)
- [An orderer's packets, syncs and wake-ups](orderer-packets.md)
- [Batch availability and early batches](batch-availability.md)
- [Replacing a leader, and keeping one](leader-replacement.md)
- [Failover, and the restart after a power loss](failover-and-cold-starts.md)
- [Block time under pauses, partitions and suspensions](block-time.md)
- [One finality verifier, and explicit orderer states](finality-and-orderer-states.md)
- [What a faulty orderer can cost](faulty-orderers.md)
- [Orderers that withhold data from a minority](withholding-orderers.md)
- [Limiting a flooding lane](flooding-lanes.md)
- [The rejoin rule](rejoin-rule.md)
- [Markers at other organizations' peers](foreign-markers.md)
- [Restarts without an operator or a new leader](unattended-restart.md)
- [Telling a restored disk from an intact one](directory-stamp.md)

## Validation and storage

- [Rules version 5](rules-version-5.md)
- [The peer's pipeline and its first state store](peer-pipeline.md)
- [Validation without values](validation-without-values.md)
- [A hash table of versions, and stage 2 on reused memory](version-cache.md)
- [The state store and the cost of validation](state-store.md)
- [Keys apart from values](keys-apart-from-values.md)
- [Telling a torn tail from damage](segmented-log.md)
- [The window of IDs and references](duplicate-index.md)
- [The permanent reference index](reference-index.md)
- [Indexes for reports](report-indexes.md), [the history that replaced them](history-indexes.md), [what it may cost](history-cost.md), and [how it follows the peak](history-throughput.md)
- [The read budget](read-budget.md)
- [Growth of the ledger](ledger-growth.md)

## Delivery and recovery

- [Delivery tree and failover](delivery-tree.md)
- [Delivery along chains, and one score for sources](delivery-chains.md)
- [The loss of a site](site-loss.md)
- [Relays with one core](one-core-peers.md)
- [Who is at the other end, and is it still there](connections.md)
- [Snapshots on demand](snapshots.md)
- [Incremental snapshots and backups](incremental-snapshots.md)
- [A manifest of the block log, and a simulation of recovery](block-manifest.md)
- [Slow peers and slow links](slow-peers-and-links.md)
- [Shortening the catch-up](catch-up-time.md)
- [Members without peers count in `TrustRule`](members-without-peers.md)
- [Every peer keeps all block hashes](block-hashes.md)

## Endorsement and clients

- [What bundles and endorser Merkle roots gain](batching-windows.md)
- [The cost of an endorsement, and the rate of roots](endorsement-cost.md)
- [Endorsement latency in large networks](endorsement-latency.md)
- [240 members on one-core peers](many-members.md)
- [Many signers](many-signers.md)
- [Hot keys: turns for exact reads](hot-keys.md)
- [Keeping abandoned transactions unsubmittable](salted-transactions.md)
- [SDK: when a session key signs](sdk-session-keys.md)
- [SDK: when to resubmit, whom to ask, and how much to admit](sdk-failover-and-admission.md)
- [SDK: one limit per organization, and one node score](sdk-load-control.md)
- [Overload: how much a client may have in flight](overload-control.md)
- [Routing around busy endorsers, and the operating point under overload](routing-under-load.md)
- [Tail latency of small clients behind one slow peer](one-slow-peer.md)
- [A thousand cold clients, and a member whose peer lags](cold-clients-and-lagging-members.md)
- [The gateway](gateway.md)
- [Company sign-in, shared revocations and the access log](sign-in.md)
- [Sharing each block among event streams](event-streams.md)
- [The PostgreSQL replica](postgresql-replica.md)
- [Catching up over small blocks](small-block-catch-up.md)
- [A gateway without a thread or a connection per transaction](gateway-http2.md)
- [Submissions in the console](console-submissions.md)
- [CSV import: duplicates and ambiguous numbers](csv-import.md)
- [Encryption keys and secrets at the clients](confidential-clients.md)
- [Delay is not overload](delay-is-not-overload.md), and [the backlog after an outage](backlog-after-an-outage.md)
- [Slow, paused and returning orderers](slow-orderers.md)
- [Authority as a validated condition](authority-keys.md)
- [Each customer has its own references](customer-references.md)

## Contracts and members

- [Records of the grain contract](grain-records.md)
- [Customers, confined identities and freezes](customers-and-freezes.md)
- [Limits per identity, and approvals](identity-limits.md)
- [Consent in version 2 of the grain contract](grain-consent.md)
- [Installed contracts](installed-contracts.md), [their calls in batches](installed-contract-batches.md) and [their reports](installed-contract-reports.md)
- [Confidential amounts](confidential-amounts.md)
- [The cost of confidential amounts](cost-of-confidentiality.md)
- [The bytes of a stored transaction](transaction-bytes.md)
- [Atomic transactions](atomic-transactions.md)
- [Grain's reports on the forward-built history](grain-reports.md)
- [Entering scale tickets in the console](console-ticket-entry.md)
- [Review of the confidential formats](confidentiality-review.md)
- [Formation and governance between rivals](governance.md)
- [Budgets per member](member-budgets.md)
- [What one member can still take from the others](one-member-and-the-others.md)
- [Overridable guards, and disputes instead of tenders](overridable-guards-and-loans.md)
- [The overdraft rule in a model](overdraft-model.md)
- [A queue and a bound for reservations](debit-queue.md)
- [Which peer reserves a debit](debit-routing.md)
- [Disclosing amounts to outsiders, auditors and successors](disclosure.md)

## Runtime

- [A peer's JVM options](peer-jvm.md)
- [The CPU cost of endorsement and stage 1](peer-cpu.md)
- [A peer's CPU time with confidential amounts](peer-cpu-with-secrets.md)
- [A peer's capacity: requests, not transactions](peer-capacity.md)
- [Warm-up](warm-up.md)
- [Cold code under load](cold-code.md)
- [A peer's start after a crash](peer-start.md)
- [Shortening the replay after a crash](replay-after-a-crash.md)
- [Library review, disk errors and fuzzing](library-review.md)

## Audit and testing

- [Audits of an old ledger](audit-checkpoints.md)
- [The speed of the audit](audit-speed.md)
- [Comparing many peers' states](audit-state-digests.md)
- [Auditing amounts that the auditor cannot read](audit-confidential.md)
- [Judging a history per reference, in bounded memory](history-audit.md)
- [The deterministic simulator](simulator.md)
- [Fault injection and the promise check](chaos-and-promise-check.md)
- [Promise check of collectors, limits and restarts](collector-promise-check.md)
- [How the load generator knows which receipts it may act on](load-generator.md)
- [Checks that had been loosened](loosened-checks.md)
- [Read-only configuration, device keys, the image and the chart](deployment.md)
- [A guide beside the reference](manual.md)

## Measurements and release checks

- [The baseline](baseline.md)
- [Performance of release 0.1.0](performance-0.1.md)
- [Performance of release 0.2.0](performance-0.2.md)
- [The block timeout, the commit p99 and the ratio to the baseline](single-machine-measurements.md)
- [Where the ordering path waits](ordering-path.md)
- [Tuning the path of a transaction on 63 two-core machines](tuning-the-reference-setup.md)
- [Runs of rules version 2 on separate machines](reference-runs.md)
- [Runs of rules version 4 on separate machines](reference-runs-0.4.md)
- [Runs of rules version 5 on separate machines](reference-runs-0.5.md)
- [Where the time goes](where-the-time-goes.md)
- [What each mechanism of rules version 2 gains by itself](gains-by-mechanism.md)
- [Many clients and many organizations](scaling.md)
- [Collectors](collectors.md)
- [Failures at peak load, on separate machines](failures-at-peak.md)
- [Cold peers are no overload](transitions.md)
- [Twenty minutes at peak, and catch-up under load](twenty-minutes-at-peak.md)
- [Routine jobs on ten times the state](ten-times-the-state.md)
- [Command timings](command-timings.md)
- [What the fixes after 0.2.0 cost](cost-of-the-fixes.md)
- [The promise check before the release](release-check.md)
- [The promise check before release 0.2.0](release-check-0.2.md)
- [The promise check before release 0.4.0](promise-check-0.4.md)
- [The release check of 0.4.0](release-check-0.4.md)
- [Checks before release 0.5.0](release-check-0.5.md)
- [Changed tests of release 0.5](changed-tests-0.5.md)
- [Checks of the fixes after 0.2.0 on real processes](checks-after-0.2.md)
- [Reports, events and replicas under faults and a rolling upgrade](read-fault-tests.md)
- [Tests of customers, atomic transactions and permits](deal-tests.md)
- [Tests of limits, sign-in and device keys](control-tests.md)

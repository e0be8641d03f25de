# Changed tests of release 0.5

Model-reviewed, by reading `git diff -M 45308202 b34a51dd`. The model wrote none of the changes. It ran only the cases whose numbers it gives.

## Weaker

| Test | Finding | State |
|---|---|---|
| `DeliverySimulationTest.laggingPeersDoNotPileOntoAnyNode` | Its median speed fell from 0.46 to 0.44 [after it had failed](slow-peers-and-links.md). | Restored: it runs both. At 0.44, 0.45, 0.455 and 0.46, 149, 135, 131 and 111 peers lag, and none has over 6 streams. |
| `RecoveryFuzzTest` | The checks of signatures and payloads left `verifyStripe`, and so the fuzzed code. | Restored: each block of a mutated stripe goes through both again, with the same seed and count. |
| The SDK's `OrdererFaultTest.doesNotMultiplyBacklogWhileAllOrderersArePaused` | New in this release. 35d7a1dc raised its limit from 11,000 to 12,000 ordered copies of 10,000 operations, without a reason. | The SDK ordered 11,454. It was then fixed, and the limit is 11,000 again. |
| `RestartTest.quorumOutlivesTheOwnPeers…`, `MarkerHolderScenarioTest.bareQuorumWithoutThePeersOfTwoMembers…` | Weaker in availability, as the product is: a `bft` vote also waits for 2f other members. Ordering stops at the same step, but five and all running orderers need the vouch, instead of two and one. | The cost of that fix. |
| `MembershipPartitionTest` | The founders no longer start a new network beside silent peers, since a first start waits for all. They restart beside them. The replacement's own peer is given the update. Stricter: a `bft` founder must resume without its own peer. | The cost of that fix. |
| `ThreeMemberRestartTest`, `MarkerHolderScenarioTest.ordererWithProvisionalMarkers…`, `orderersContinueTheKeptChain…` | Expected failures that now assert the wait and its remedy, or have the operators' record in their setup. | The waits remain, as limits. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| The SDK's `OrdererFaultTest` (earlier cases), `SharedDelayTest`, `ReferenceSetupTest`, `CpuBoundOverloadTest`, `ForeignResponseTest` | Stricter: new cases, and a recovery phase. `SharedDelayTest` is new, and its one changed bound fell from 4 to 2 s. |
| `SharedOverloadTest`, `SharedValidatorModel` | Stricter: the same seed, workload and bounds, and no refusal after the overload. |
| `CpuBoundNetwork`, `CpuBoundPeer`, the SDK's fakes and `SimulatedEventLoop` | The modelled orderers now refuse after 900 ms, and nodes report their queues, as real ones do. Costs and speeds are the same. Other additions are off by default. |
| `ScriptedNetwork`, `SimulatedPeer`, `SimulatedPeerProcess`, `SimulatedSources`, `PeerDeliveryServiceTest`, `InMemoryFileSystem` | As strict: new interfaces, and options that are off by default. |
| All `pom.xml` files, `.ci`, `bin/test` | Only versions, dependencies and a compiler release. No test is excluded. |
| `OrdererBenchmark`, the chaos tool's `MarkerWriter` | As strict: a shared helper, and a record's new field. |
| `RestartScenarioTest` | Stricter: three expected failures pass unchanged, and there are new cases. |
| `ordering/models` | Stricter: three new models. Every earlier configuration and mutation remains, and the changes to `restart-markers.pml` and `restored-orderers.pml` need new parameters. `restored-nodes.pml` was read only in part. |
| Promise check | Stricter: an approval that races with an enrollment is a violation again, and revocations have a check and a round. `readers.py` follows the longer cursor. The new `recorded-run.jsonl.xz` was not compared with the old one. |
| `CommandOutcomeTest`, `CsvTest`, `DeviceKeyTest`, `ReaderAccessTest`, `ReplicaTest`, `WarmUpTest`, `IdentityLimitsTest` | Stricter: only further cases and assertions. |
| `ScriptedNodeReaderTest` | As strict. Its scripted headers now form a chain. |
| `DiscardedUpdateTest`, `ForkedPeerTest`, `FixtureNetwork` | As strict. Their restored or copied nodes now wait for a vouch, and the first two assert the wait's reason. No fixture starts without one any more. |
| The system tests' `OrdererFaultTest` | Stricter: the peer must resume without a restart, and commit the replacement. The halt at a head that no vouch gave up moved to `SynchronizerTest`. |
| `DeclaredContract`, `FixtureGenerator`, `FormatCompatibilityTest` | Stricter: there are fixtures of 0.3.0 and 0.4.0. |
| `ConsoleTest` | As strict. The customer is enrolled without a role, as in the guide. |
| `CustomerScenarioTest` | Changed outcome: a customer's references are apart from its member's. Both guesses of the amount still get the same answer. |
| `WebClientsTest`, `HttpServerTest` | As strict for the new limit of 32 KiB of headers. The second checks both sides of it. |
| `ActivationTest`, `MixedCluster`, `OpenBusiness`, `PreviousRelease`, `RollingUpgradeScenario` | Stricter: they start from 0.3.0, with every earlier step, and from 0.4.0. |
| `PreviousGrainJarTest` | Stricter, for both releases. It skips the JARs that a JAR nests, whose timestamps differ. |

Of the other modules' unit tests, the model read only the removed lines, and gives no verdict. It did not read new test files, or the browser scripts.

## The changes from c411805a to 5a872ad2

The model read every hunk with a removed line in all modules' tests, checks and models. Those above are not repeated. The model wrote the restorations in this file's tables, so it has not reviewed those. All others are as strict or stricter, except for these.

| Test | Finding |
|---|---|
| `LaggingPeerTest.revokedIdentityReadsNothingAtACutOffPeer` | Weaker than the expected failure that it was: its fake peer now refuses, so it tests only the SDK. `SynchronizerTest` tests the peer's lease, which leaves up to 5 s. |
| `RejectionRecordTest.rejectionStandsOnlyIf…` | It expects the flag of rules version 5 for a failed delta, and had no case of version 4. That is restored. |
| `ValidatorFuzzTest` | Stricter by rules version 5. There, any conflict satisfies the assertion that a delta has failed. |
| `LoanRepaymentsTest`, `SortedRunStateStoreTest` | Three expected failures are deleted. `GrainLoansViewTest` and `DeletedKeysTest` replace them, and were not read. |
| `SecretArgumentTest.transactionFromBeforeAKeyRotation…` | New in this release. It gained an assertion, but its client is now told of the rotation, so a client that learns of one by itself had no case. That is restored. |
| `GatewayScenarioTest`, `FaultyMemberTest`, `CorrectionOperationsTest`, `CsvTest`, `ReportEventProofTest`, `DealPlanTest`, `ForkedPeerTest` | Changed outcomes or arguments, which follow fixes. The assertions are as specific. |

## What was weaker in release 0.4

[That release's review](changed-tests-0.4.md) left these.

| Test | State |
|---|---|
| Promise check, `approvals` | Strict again. |
| Promise check, the model of loans | Its three cases are what [the manual](../docs/reference/loans.md#disputes) specifies. |
| `PacerTest` | Restored: a new case lets the queued work delay commits, and allows the history under 0.2 s of an overload after idle time. |
| `BlockTimeTest` | Still weaker, [by design](block-time.md): without reports from peers, orderers whose clocks step date no block for 50 s, where they used to date it rightly. |
| `InstalledContractTest` | Still weaker: each pool has its own bound, and that of functions is 4 from 16 cores on. A total of 2 would need the reports in the functions' pool. |
| `LayeringTest` | Unchanged, so still weaker by three dependencies, each confined to one package. |
| The [checker of reads](read-fault-tests.md) | It is not in the repository. The promise check already failed a leak, but it too accepted `null` for another member's public balance. Now that is a difference, in queries until an upgrade's last update, and in reports until its first. |

The first attempt required every public amount until the last update. In an upgrade from 0.3.0, the report `accounts` then had about 1,200 such balances as `null`, while `get_account` showed them.
That run was cut off before its checks, so the new rule has only a unit test, and a count of that run's answers: none of about 6,000 balances that it covers was `null`.

## Reproductions that could no longer set up their faults

Adapted copies ran on real processes. They are not in the repository.

| Case | Adaptation | Result |
|---|---|---|
| [A snapshot keeps forked blocks](bugs/snapshot-keeps-forked-blocks.md) | A vouch makes the fork, as in `ForkedPeerTest`. | The peer halts. Without the checks of the chain, it called a confirmed deposit expired. |
| A bank rewrites a loan's record | A dispute replaces the tender. | It commits at the first call, among 11,000 valid rewrites. |
| A removed warehouse's receipts | The proof is of the report `receipt`, since `search` has none. | Passes. |
| [Flipped bits in an index](bugs/damaged-report-index.md) | They are in the history's files. | The history is rebuilt, and no answer is wrong. |
| An unreadable last or middle page of an index | The same, with a real EIO. | **Both failed:** after the fix for a shortage of descriptors, the peer stayed ready and never rebuilt its history. They pass since cc4ebfaa. |

## A second review, at f20e7969

Model-reviewed against 45308202, by a model that wrote none of the changes and ran nothing. It did not compare `recorded-run.jsonl.xz`.

| Test | Verdict |
|---|---|
| `DeliverySimulationTest`; the promise check's `views.py`, `ledger.py`, `test_checks.py`, `limits.py`, `operation.py` and `rounds.py` | Stricter. |
| `RecoveryFuzzTest` | As strict. It calls the checks itself, so `StripedReplay.acceptBlock` is not fuzzed. |
| `PacerTest` | Looser in three rows, which required a share of zero: that was [the bug](bugs/history-stops-despite-idle-cpu.md). The new bound of 200 ms holds only if overload causes a backlog. |
| `GrainLoansViewTest` | Stricter than the two expected failures that it replaces. |
| `DeletedKeysTest` | Narrower than the expected failure that it replaced, which is now back unchanged. |
| `SignerFaultTest`, `ReferenceRunFuzzTest`, `OrdererNodeTest`, `PausedStreamRevocationTest`, `FailedMemberTest` | Stricter. |
| `FinalityLatencies`, `WideAreaCluster`, `SimulatedPeers`, `InMemoryFile`, `SimulatedRun`, `run-orderer-faults` | As strict. |

## A third review, at da637cb4

Model-reviewed against 45308202, by a model that wrote none of the changes before that commit.

| Test | Verdict |
|---|---|
| `HistoryRecoveryTest` | Stricter. The removed lines moved unchanged into a helper, and the case of a damaged initial state now goes on to the repair. |
| The SDK's `FaultyMemberTest` | Changed outcome, which follows [a fix](bugs/small-faults-of-clients.md): a clock skew at all own peers is `UNAVAILABLE`. It is as specific, and now requires a commit once a clock is right. |
| `ReportEventProofTest` | Stricter. Two refusals exit with 2 instead of 1, with the same messages, and there are two further cases. |
| `MembershipPartitionTest.foundersRestartAndOrderAnUpdateThatOneHasInItsFileAlready` | New in this release, and weaker after da637cb4. See below. |

That test had timed out once, since it waited for the leaving orderer, which the first orderer refuses. da637cb4 waited for any founders but one instead.
In 13 of 20 runs, the one left out was the first orderer, whose restart is the test's subject. By reading, it could also have been the second, which then refuses the update as `UNAVAILABLE`.

The reviewer made these changes, which no other model has reviewed.

| Test | Change |
|---|---|
| `MembershipPartitionTest` | It waits for all founders but the leaving one, or for all but the first if the leaving one leads. It passed 20 runs: 14 under `raft`, all led by the second orderer, and 6 under `bft`, led by the first or the leaving one. |
| `RejectionRecordTest.rejectionStandsOnlyIf…` | It runs under rules versions 4 and 5. |
| `SecretArgumentTest` | A further case has a client that is not told of the rotation. No block may have its first bundle. |
| `ConfidentialGrainInvariantsTest.findsAWrongWrapOfOneReader` | The finding must name the transaction's creator. |

## The changes from da637cb4 to dd31b137

The same model read every changed test file with a removed line, and ran none of them. It read the added cases of other files only in part. No test file was deleted.

| Test | Verdict |
|---|---|
| `CatchUpTest.repairArchivedBlock` | Stricter. Its one read could come from the cache, and then found no damage. It now reads until the repair is logged, and every answer must be right. |
| `PendingActionsTest`, `SortedRunStateStoreTest`, `SlowLinkTest`, `StallAtPeakTest` | Stricter: four cases are no longer expected to fail, and keep their workloads and bounds. The last has a new expected failure, for a delay of 3 s. |
| `FaultyResultsTest`, `MutationScenario` | Stricter: eight more reports, and a case with atomic transactions. The first case has the same seed and count. |
| `GovernanceTest`, `MaintenanceTest`, `HistoryRecoveryTest`, `ReportHeightTest`, `BatchedCallsTest`, `MemoryReportSource` | Stricter: further cases and assertions. |
| `RevocationTest`, `PausedStreamRevocationTest` | Stricter by new cases. The earlier ones get the same answers through the new look-up. |
| `SuspensionRecordFuzzTest` | As strict. Its file has the new final byte, with the same seed and count. |
| `PageCursorTest`, `ForgedHistoryTest`, `EndorserTest`, the SDK's `TestConfigurations` | As strict: new arguments, and the approvals of removed members. |
| `ordering/models` | Stricter: two new models, and further mutations. The assertion of `later-headers.pml` excepts only its new step, a vouch while the peer is down. |

## The later changes

A further model read those after dd31b137, and the restorations above, and ran nothing. None is weaker. `ConfidentialHistoryTest` had failed once, since its random directory's name contained the digits of the secret that it looks for; it now removes that path first.
The new assertion of `discarded-chain.pml` is nearly a tautology, and does not show that dropping the record is safe. A race that the model saw in a new case of `RevocationTest` is fixed.

## The reproductions at da637cb4

A model ran 146 scripts of earlier bugs on real processes, and none showed its fault. The six that can no longer set up their faults passed in adapted copies, as above.
In one run, the seven nodes of a new `raft` network were not all ready after 180 s. Its logs are lost, and two reruns passed. A test suite was using the same range of ports.

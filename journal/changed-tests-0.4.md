# Changed tests of release 0.4

Model-reviewed, by reading `git diff -M 95b98263 5645a9ba`. The model wrote none of the changes and ran nothing.
A second review read the fixes. The audit fixtures `TestNetwork` and `AuditTestBase`, and `ContractHarness`, were not read.

| Test | Verdict | Fix |
|---|---|---|
| `BlockTimeTest.peersOutvoteTheClocksOfAllOrderers` | Weaker, [by design](block-time.md). Peers now report again. If they stay silent, the orderers' clocks win within 60 s. | Done: a new case has 50 s of silence, and asserts an empty chain before the reports. |
| `SnapshotChainTest.memberThatWithholdsItsHashesDelaysNothing` | Weaker. A second correct member was added, so no case has a withholding member and too few sources. | Done: a new case has the old setup, and expects `SourcesUnavailableException` and at most 3 withheld calls. |
| `FinanceOperationsTest.bankCannotBlockARepaymentThroughItsOwnRecords` | Weaker. The bank no longer forges its account record. | Done: it forges that record again, and a freeze too. |
| `LoanTendersTest` (deleted) | Weaker in one assertion: a late final repayment below the minimum succeeds. Its other cases moved, or concern tenders. | Done: `borrowerHasFewChangesAfterTheDisputePeriod` ends with a repayment of 0.01. |
| `SettlementScenarioTest` | Changed outcome: an unfunded correspondent account gives `funds_unavailable`, not a rejection. The balance is still checked. | |
| `RecoveryFuzzTest`, backup case (deleted) | Its parser is gone. `LedgerFuzzTest` mutates that log, and `FileFuzzTest` the updates file. | |
| `ForgeryPropertyTest` | As strict, with the same seeds and step count. It still ignores a borrower's collateral. | |
| `rejoin-epochs.pml` | Stricter: one more transition, configuration and mutation. | |
| `BackupVerificationTest`, `SnapshotForkTest`, `ReferenceIndexTest`, `FaultyMemberTest` | Stricter. | |
| `ArchiveOverlapsTest` (now in `BlockManifestTest`), `HistoryRecoveryTest`, `SegmentedLogTest`, `BlockedLogTest`, the console's outage tests | As strict. | |
| Consensus tests, orderer simulation, chaos tool | Only versions changed, and `ElectionTimeoutTest` got a base class. | |
| Other system, peer, client and audit tests | As strict. They follow new interfaces, secrets and grace periods. | |

## Replacements of reproduction scripts

| Test | Would it fail with the bug? | Limit |
|---|---|---|
| `LoanCollusionTest.disputeWhileTheBankRewritesItsRecord` | Yes. It has the script's coalition, key and 1 ms interval, and sees rewrites commit before and after the dispute. | It depends on a race. `LoanDisputeTest.borrowerGuardsEveryKeyOfItsDispute` is deterministic. |
| `ForkedPeerTest` | Yes. It requires a halt, whereas the script also accepted a timeout. | It now requires a fork as the halt's cause, but still does not isolate the check before the installation from the backfill's. |
| `LoanCollusionTest`, 7 of 14 members | Yes. Four forms of a forged transfer fail, with the bank and the issuer among the seven. An eighth member makes one succeed. | None now: it also forges the terms, the dispute and the ruling, and `enforce_loan` fails. |
| `LoanCollusionTest`, enforcement | Yes. The bank enforces while the borrower's and the issuer's peers are paused. | The loan is undisputed. |

## Second review

Model-reviewed, by reading `git diff b0b0ca8f 964ed6b9`. The model wrote none of these changes. Of the deleted tests of reports and indexes it compared
only the names with their replacements, and it did not read the browser tests.

| Test | Verdict | Smallest fix |
|---|---|---|
| `ChaosTest`, the chaos tool | Stricter: debits of a nearly empty account run during the faults, and the audit must decrypt every member. Seeds and limits are unchanged. Only the audit judges the debits; no history compares their outcomes with the ledger. | |
| `FailedMemberTest`, `BalanceRecoveryTest`, `PeerFaultTest`, `ReportHeightTest`, `LoanCollusionTest` | Stricter. Every earlier assertion remains. | |
| `ForkedPeerTest` | Stricter: it checks the halt's cause. `deleteIfExists` is setup, and gives the same state. | |
| `ReservationsTest` | As strict. Half of the simulated debits now come from a member with a limit, but the seeds, the minimum of valid debits and the mutants are unchanged. | |
| `ForgeryPropertyTest` | As strict. The new permitted loss is exactly the 3.00 that the buyer requested, and the cancelled and declined requests permit none. More commands share the same number of steps. | |
| `ContractProcessTest`, rejected scan | As strict: the process is now reused, and must give the next call's own answer. | |
| `InstalledContractTest`, child processes | Was weaker: a bound of 9 for all pools replaced 2, so surplus processes for functions passed. | Partly done: the bounds follow the pool's size on the machine, but the count cannot tell a function process from the others. |
| `ForgedHistoryTest` of the reports; `ContractIndexesTest`, `HistoricalStateTest`, `PageSourceTest`, `ReplacedIntegersTest`, `InitialValuesTest` (deleted) | Stricter for answers: every read at every height equals a replay, and `HistoryRecoveryTest` damages each file. Weaker in two cases: a power loss, for which a copy of a running store stands, and a mutated file with a correct checksum. No test of these modules reads across a contract's upgrade. | Add an upgrade to `RandomLedger`. |
| `ReportIndexAuditTest`, `BlockSummaryAuditTest` (deleted) | Weaker, as the audit is: it compares a history's rows, but only the checksums of its terms, sums and postings. | Recompute the sums in the audit. |
| `ReportProgressTest`, `LongReductionTest`, `UnindexedHeightTest`, `RunTest`, `ChecksummedFileTest` (deleted) | Their mechanisms are gone. | |

## `MembershipPartitionTest`

It failed once in a full run: orderer 1 and the replacement stayed `REJOINING`, and waited for all five peers. Those were only marker services, and never
answered `GetHead`. Since [this fix](bugs/restored-orderers-forget-an-update.md), an orderer with silent peers rejoins after an update that follows its start at once, and two
rejoining orderers of four need the peers' heads. The race was not reproduced; the cause is from reading. The stand-ins now answer with an empty ledger.

Model-reviewed by a model that did not write the change: as strict, and no bug with running peers. Left: a deterministic case of a founder that rejoins during a replacement,
and stand-ins that install the update. One stopped peer can apparently cause the same wait until it returns.

## System tests, models and chaos against 95b98263

Model-reviewed at 4202fcda, by reading the 27 such files that have removed lines. The reviewers wrote none of the changes. They did not read `TestCluster`
and the other shared fixtures, or the browser scripts. All were as strict or stricter, except for these. Nobody has reviewed the fixes.

| Test | Finding | Fix |
|---|---|---|
| `LayeringTest` | The client may use the contract API, and the gateway `csv`. | The product needs both, so each is now confined to one package. That is still weaker. |
| `ReaderAccessTest` | Each block without an event restarted the timeout. | One deadline. |
| `InstalledContractTest` | See above. | As above. |
| `ReferenceRecoveryTest` | As strict, but it truncated the index files instead of damaging their headers. | It does both. The first attempt failed on a staging directory, which its setup took for a file. |

## Collectors, recovery and controls

Model-reviewed, by reading `git diff 14fc5bac 4eb7a090`. The model wrote none of the changes, and found no fault test loosened.

| Test | Finding |
|---|---|
| `LedgerQuotaTest` | Its expected failure is deleted, and the behavior is a documented limit. That is no fix. |
| `LayeringTest` | A third dependency, confined to one package: the peer's collector uses the SDK. |
| `HotAccountBenchmark` | It alternates the killed peer, and now checks that the kill caused a retry. That check is not reviewed. |
| `PipelineEquivalenceTest` | It gained a phase under rules version 4, which is not reviewed. |

## The 33 files with removed lines, at 13f740b2

Model-reviewed against 95b98263, by two models that wrote none of the changes and ran nothing. 29 files are as strict or stricter.

| Test | Finding |
|---|---|
| `InstalledContractTest`, `LayeringTest` | Weaker, as above. |
| `ReportEventProofTest` | Slightly weaker: two members' `accounts` pages are compared without their balances. It should open an account that both can read, and compare that balance. An attempt at this timed out in its build, and is not committed. |
| `MembershipPartitionTest` | The same assertions, but an easier fixture: a replacement with silent peers is no longer exercised. |

## The weaker tests, restored

| Test | Now |
|---|---|
| `ReportEventProofTest` | It compares every balance that both the warehouse and the bank can read, at each height. One such account changes twice. |
| `InstalledContractTest` | A child's command line names its pool, so each pool has its own bound: the worker count for functions, and 5 for the rest. |
| `MembershipPartitionTest` | Three cases have silent peers until the partition ends. Six new ones make a founder rejoin together with the replacement, while one peer is stopped. |

The stopped peer delays nothing, unless it is the founder's only own peer. Then both orderers stay `REJOINING` until it returns, under either plugin.
The first version of the test expected progress there too, and failed. That wait is the documented rule, not a bug: the founder
has missed the update, the others are too few to confirm its disk, and only that peer holds its latest marker. The test now asserts the wait's reason, and the progress after the return.
Its stand-in peers still do not install the update.

Model-reviewed at 46dd4c5b, by a model that wrote neither change:

| Test | Verdict |
|---|---|
| `HotAccountBenchmark` | Stricter: the check only adds a failure. Any retry satisfies it, but runs without a fault have none. Its failure skips the audit. |
| `PipelineEquivalenceTest` | Stricter: 150 blocks follow the unchanged ones, although they can now supply a flag that those lack. Of version 4 they use only shared and compressed bundles. Debits, overridable guards and atomic transactions are compared with the audit only in their own tests' fixed cases. |

`ValidatorFuzzTest` had stopped at rules version 3, and now includes 4.

## The last changes, at 76b9eb51

Model-reviewed, by reading `git diff -M 68c0dcf5 76b9eb51`. The model wrote none of the changes, and ran only the two cases named below.
It did not read the new test files, `ModelDebits`, or the promise check beyond its changes since 9f54f137, of which it saw only parts of the workload's.

| Test | Verdict |
|---|---|
| Promise check, `approvals` | Weaker, after it had failed. An approval that races with its requester's enrollment is now counted as the [open bug](bugs/approval-outlasts-revocation.md), not as a violation. The requester's limits are taken at the request's position, so such an approval can also exceed lowered limits. One that is sent after the confirmation still fails, and has a seeded violation. |
| Promise check, `model.py` | It accepts more in three cases: a vote for a bar while the arbiter's bar holds, a lift of an undisputed loan after `dispute_end`, and shares that outlast a release. All match the unchanged contract. The manual stated the last two, and was changed to state the first. Letters of credit and the receipts of a loan request are new checks. |
| `HotAccountBenchmark` | a738eee9 removed the check that the kill causes a conflict, and 76b9eb51 restored it. Runs between the two lacked it. |
| `PacerTest` | Its expected shares follow the new limits. It allows the history up to 4 s in an overload after idle time, where it allowed 0.2 s. That is the design, and a new case asserts that a backlog ends it. |
| `HistoryKeeperTest` | Moved to `HistoryKeepersTest`. Stricter by two cases. One expectation follows the new choice of keepers. |
| `DeliveryTreeTest`, `DeliverySimulationTest` | As strict, for the new tree. The withholding parent has the same bounds, now for a middle peer and for the chain's head. |
| `ReservationsTest`, `ChaosTest`, `RecoveryTest`, `ValidatorFuzzTest`, the SDK's simulations | Stricter: only new cases. Seeds and bounds are unchanged, and the simulated debits are off in the earlier cases. |
| All other modified tests | As strict: new cases, new constructor arguments, or paths of the manual. |

Against 95b98263, nine of the 39 files with removed lines have changed since 13f740b2. In six, only a path of the manual changed. The other three:

| Test | As strict as at 95b98263? |
|---|---|
| `ReportEventProofTest` | Yes, as far as secret balances allow. The two members' pages are compared in every field that both can read, and each member's past pages equal its own earlier ones. |
| `InstalledContractTest` | For the processes of functions, yes below 12 cores, where the bound is 2 again. From 16 cores on it is 4, which is the pool's size. The total is no longer bounded by 2, since reports have their own pool. |
| `MembershipPartitionTest` | Not quite. The peers used to be silent in all five cases, also after the partition. Now they are silent in three, and only until it ends, since rejoining orderers wait for them by design. The two cases that start partitioned have no silent variant; each passed once with one, which is not committed. The six cases of a rejoining founder are stricter. |

The same model read these product changes for wrong answers, divergence and loss, and found none: faa680dd, e0c3d738, 47ad29fb, ec4a4d26, 2f99ee94, 59fa6d16,
a738eee9, 83509bd2, ad6ccd20, 2b7e24b7, c7a0959d, 7795365a, 1211a38a and d42da259. After faa680dd, a start also trusts the stored flags when it resumes an interrupted rebuild, or replays
blocks above a snapshot.

## A founder's provisional markers

The new case `founderRejoinsDuringReplacementWithoutOnePeer` passed one full run and failed the next, at 76b9eb51 and a load average of up to 160: under `bft`, the founder and the replacement stayed `REJOINING`.
Run 24 at a time, it failed once in 79. That was the only run in which the foreign peers still held the founder's provisional marker when it was stopped, and such a marker does not count after an update.

The case now waits until every peer has a confirmed marker. Its assertions and timeouts are unchanged, and the product is too. A model that wrote neither judged the test wrong and the new one as strict,
and found a remaining race with absent files, which is closed. By its reading, the provisional case needs a vouch even after the peer's return. The manual now says so, but no test shows that.
Afterwards 429 runs passed, 24 at a time, under both plugins. Another 16 found no free ports, and never started.

# Changed tests of release 0.4

Model-reviewed, by reading `git diff -M 95b98263 5645a9ba`. The model wrote none of the changes and ran nothing, so the
fixes are untested. The audit fixtures `TestNetwork` and `AuditTestBase`, and `ContractHarness`, were not read.

| Test | Verdict | Smallest fix |
|---|---|---|
| `BlockTimeTest.peersOutvoteTheClocksOfAllOrderers` | Weaker, [by design](block-time.md). Peers now report again. If they stay silent, the orderers' clocks win within 60 s. | Add a case with 50 s of silence, which asserts an empty chain before the reports. |
| `SnapshotChainTest.memberThatWithholdsItsHashesDelaysNothing` | Weaker. A second correct member was added, so no case has a withholding member and too few sources. | Add the old setup. Expect `SourcesUnavailableException` and at most 3 withheld calls. |
| `FinanceOperationsTest.bankCannotBlockARepaymentThroughItsOwnRecords` | Weaker. The bank no longer forges its account record. | Forge `account/4/4/USD/main` again, and assert that the receipt is freed. |
| `LoanTendersTest` (deleted) | Weaker in one assertion: a late final repayment below the minimum succeeds. Its other cases moved, or concern tenders. | End `borrowerHasFewChangesAfterTheDisputePeriod` by repaying all but 0.01, then 0.01. |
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
| `ForkedPeerTest` | Yes. It requires a halt, whereas the script also accepted a timeout. | Any halt passes, so it does not isolate the check before the installation from the backfill's. |
| `LoanCollusionTest`, 7 of 14 members | Yes. Four forms of a forged transfer fail, with the bank and the issuer among the seven. An eighth member makes one succeed. | Only the receipt is forged. Also forge the terms, the dispute and the ruling, then expect `enforce_loan` to fail. |
| `LoanCollusionTest`, enforcement | Yes. The bank enforces while the borrower's and the issuer's peers are paused. | The loan is undisputed. |

Since this review, `bankCannotBlockARepaymentThroughItsOwnRecords` forges the bank's account again, and a freeze too; `borrowerHasFewChangesAfterTheDisputePeriod` ends with a repayment of 0.01;
and `LoanCollusionTest` also forges the terms, the dispute and the ruling.

# Consent in version 2 of the grain contract

## Problem

Scripts against version 1 showed that a bank and two others could draw one credit three times, by
deleting the status record that only the bank guards. They could also show a victim as a holder, and
get a proof of a deposit that changed nothing. One member alone decided an outturn or a bill of lading.

The options below were compared on paper, except where a figure is given.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Where a loan's or credit's progress is | All in the terms: an applicant could then block an irrevocable credit, and a borrower its enforcement, by stopping their peers | Each step is in a record that the party who loses by it guards: the payment in the terms, the presentation in `presentation/` |
| A replaced offer | Refusing replacement, which `cancel_offer` bypasses; always requiring `bank`, which adds bytes to every settlement | `bank` is required only if the account's name is ambiguous. The check uses look-ups that are not recorded. |
| Accounts must exist | A read, which conflicts with every payment on a hot account | An unrecorded look-up; accounts are never deleted |
| A bank fills its account to block a repayment | A cap on deposits, which a sale to an accomplice bypasses | The repayment opens an account named after its transaction ID |
| A bank stops its peers until the maturity, and then enforces; on a test cluster that took a receipt | Letting a tender turn the enforcement into a repayment, which the borrower could block for good by stopping its own peers | A tender that only the borrower guards postpones enforcement by 14 days, while its account is funded |
| A holder's memo | A key of its own, about 22 bytes more for each operation with a memo; no state at all | A note in the receipt until its next change. Only the warehouse's memo has a key. |
| Time bounds | Storing each | Omitted if over 15 minutes from the timestamp, which validators keep within 6 minutes of block time. The benchmark's settlements store none. |
| Duplicates of version 1 tickets | Trying spellings, which are exponentially many; migrating all lots | A walk of the lot keys as a trie, only at warehouses that had a site under version 1 |
| Shortfalls | A total of receipts per stock, one more hot key for each issue and load-out; the totals index, which needs every block | Receipts less stock changes only by `adjust_stock`, so a peer sums it once an hour and follows the recorded adjustments |
| Proof of a forged result | Running the function again, which needs old blocks and the old contract version | The records and parties that the arguments name must be among the changed keys and the endorsers |
| A failed member's guards | Mapping its ID to the successor's, in validators, SDK and every contract | The successor replaces its keys and nodes. Suspension keeps the successor from counting twice in policies. |
| Strict host names | A rule of the ledger, which version 1 history would break | Checked by proposers and signers; the transport confines a bad host to its node |

## Cost

`Simulation.run` on an in-memory state, in the benchmark's mix without issues and load-outs, 2.6 million
calls after as many for warm-up, three alternating runs on an idle AMD EPYC machine:

| Commit | ns per call |
|---|---|
| 1733ee2 | 1,424; 2,205; 1,480 |
| Version 2, without regular expressions or `BigDecimal` in arguments, and with each title's key built once | 1,344; 1,360; 1,193 |

The three changes were not measured apart. Before the last one, a single run on a shared machine gave
2,392 against 2,181 ns: the new checks had cost what the parsers saved. A settlement without `bank`
adds one look-up of an absent key per other bank, and an offer one of the seller's account.

## What went wrong

- The collusion script first proved nothing: its client states contract version 1, so every forgery
  was flagged `CONTRACT_MISMATCH`.
- The audit's history check listed the key types of each operation, and failed on `memo/`. Only an
  upgrade of a loaded network showed that.
- A channel to an unsupported socket address fails as `UNKNOWN`, not `UNAVAILABLE`; an invalid host
  therefore maps to port 0.
- Version 1 left no trace of a repayment or an honoring in the terms. Requiring a new signature for
  all old terms would have revoked irrevocable credits, so at first a completed one could be reopened once, until
  its owner marked it. That default was unsafe, and the premise was wrong: the obligation is the bank's, which can
  still honor from its own account and keep the title. Old terms now need their owner's confirmation. The cost is that
  an applicant who never confirms leaves the bank with the title instead of the cash. A command that marks all
  completed records was rejected, because colluders could act between the upgrade and that command.

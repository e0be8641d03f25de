# Overridable guards, and disputes instead of tenders

## Problem

Three ways lost a funded borrower its collateral. `CollusionTest` and a script on real processes showed the first two.

1. The borrower did not guard its collateral, so the issuer, the bank and any third member could write it.
2. `tender_repayment` read `loan/<bank>/<loan>`. The bank and two others rewrote that key in every block, and no tender committed.
3. A bank could refuse every payment into the tendered account, and a suspended borrower could not tender.

[An earlier argument](bugs/colluders-take-pledged-title.md) called the first impossible to fix: a validator sees the same endorsers in a theft and
in an enforcement. That holds only if the enforcement is to succeed with a small set. With a majority as the other set, one correct
endorser in it runs the contract. Tenders also needed a public balance, which is gone.

## The rule

The ID 2^31-1 among a key's stored guards marks all its guards as overridable, so the state store's format stays. Nothing here was timed.
A transaction without the mark takes the old path; the validator decodes a result again only after the old check has failed.

| Where the overridable members are listed | Outcome, on paper |
|---|---|
| Nowhere: stage 2 compares the guards with the actual endorsers | Rejected. Anyone who sees a bundle could order a copy with fewer endorsements, and its `GUARD_MISSING` would be final. |
| A flag in the proposal, which makes the endorser compute another result | Rejected. The SDK needs a mode per operation, and a previewed result changes. |
| A mark in `required_organizations`, for all of them or none | Rejected. It cannot express a transaction with both kinds of guard, such as a release. |
| A second list in the result's trailer | Chosen. Stage 1 checks it, and one result serves both ways of endorsing. |

Two first drafts gave a majority too much. With overridable terms, it could forge an amendment that lists all the borrower's receipts, which
the bank then approves; so the terms keep their plain guards. And with new guards always overridable, it could write a record that looks as if its plain guard had endorsed it.

A policy's majority shrinks with each suspension. This one does not, or suspending two members would let seven of 14 take collateral.

## The records of a dispute

The first design put the dispute and the votes into the terms. Seven members that refuse to endorse would then block both the dispute and the arbiter.
Each author now has its own key. That opens the opposite attack, rewriting the key to invalidate every enforcement:

| Key | Guard | Why rewriting it gains nothing |
|---|---|---|
| `dispute` | Borrower | An enforcement reads it only until the fixed end of the dispute period. |
| `arbitration` | Arbiter | It can freeze anyway. After a `lift`, which does not depend on this key, nothing reads it. |
| `ruling` | A majority, as a derived guard | Votes cannot be withdrawn, so each member changes it at most three times. |

One key for each vote would let any member invalidate the tally. An endorsement is not consent, so a majority of endorsers decides nothing.

An old tender could bar an enforcement for good, so its loan can be months overdue at the activation. As a plain dispute, it would have expired
at once. It therefore has no end until `protect_loan` sets one.

## Shares without a branch on an amount

The caller states how many receipts a payment frees. A minimum check alone would accept a full payment that frees nothing, and the bank
could then enforce a paid loan. A second check requires that the next share is unpaid. Shares are public ratios, so they need no encrypted value each.

## Other protective calls

| Call | Read that the opponent can rewrite | Now |
|---|---|---|
| `withdraw_loan_request`, `withdraw_credit_request`, partial repayments, amendments | The bank's status record | Read only for terms of version 1 |
| `reclaim_documents` | The bank's status record, which could also make it a rejection | It records itself in the presentation. A blind write was no option: reports follow the version that a write read. |
| Cancellations of offers, shipments, corrections and reversals | None (`AgreementStatusTest`) | |
| The last `repay_loan`, `present_documents` | The bank's status record, and for the first its account | Unchanged. The bank can refuse both anyway. The first has the dispute, and without the second the beneficiary keeps its title. |

## Status in events

An enforcement cannot write the terms, so their last event said `open` for good, and likewise a closed credit's. An event now has a status only if the
next status rewrites the same record.

## A wrong test setup

`LoanCollusionTest` first ran with one orderer. With seven of 14 peers paused, ordering stalled for the call's 120 s: a single orderer needs half of its marker peers.
It now has the default four. With the read of the bank's record restored in `dispute_loan`, it fails: 100 attempts conflict.

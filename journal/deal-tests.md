# Tests of customers, atomic transactions and permits

Model-tested by a model that wrote none of these features. It fixed the first finding.

## Method

One cluster had five members, one peer and one gateway each, and one Raft orderer. A client recorded each request and answer. No node failed during a request.
Four identities were confined: to two customers of a trader, to one of a bank, and to one of a rival with the same ID as the trader's.
Each gateway served confined and unconfined tokens, and most confined reads followed the same read by the admin, so that a shared cache would show.
Each amount was a distinct marker. The first build was `c3241426`; the comparisons, the searches for markers and the audit were repeated at `959b79fe`.

A seeded generator built 392 transactions of up to 24 operations, 4,134 in all. It appended a random operation if the preview passed, and preferred the records that the transaction had
already changed. A second program made 35,995 comparisons between reports, statements, the replayed events and the decoded state, for three members at three heights.

## Promises

| Promise | Check | Result |
|---|---|---|
| A confined identity moves only its customer's assets, and has no role of its member. | 39 calls on others' records or in its member's roles; 28 of them also in an atomic transaction and a preview | Holds |
| It reads only its customer's amounts. | Queries, reports in each scope and at an earlier height, events, blocks, transactions, CSV exports | Holds |
| It learns nothing from another identity's reference. | Look-ups, cancellations and repeats of commits and rejections | Holds |
| It gets no state, proof or replica, and calls no contract that does not admit it. | Each request | Holds |
| A payer finds a correspondent's balance only below the limit. | Bisection by atomic previews | Finding 1 |
| A rival reads no amount. | The same reads, the state, disclosures, and a dump of its replica | Holds |
| Each rule for separate transactions holds within one. | 20 chains: overdrafts, freezes, withdrawal policies, reversals, tickets, stock, corrections, collateral, repayments, credits, and the limit of 256 | Holds |
| The audit passes a correct ledger. | All 599 blocks, with a governed commodity, documents and a contract's calls | Finding 5 |
| A valid transaction has a proof. | Each generated one | Holds |
| Events, the state and reports agree. | The comparisons | Findings 2 to 4 |
| A replica that starts late equals one from height 0. | All tables but postings, without their heights | Holds, except for the documented balances of unguarded accounts |
| A contract spends no more than its permits. | The forward example with absent, unused and reused permits, another operation's, other serials and prices, a raised offer and a freeze | Holds |
| Input is read correctly, or refused. | 67 variants of a file of payments and 29 of an `invoke-all` file, against the references of the originals | None was misread. Exponents and unknown columns are refused, as documented. |

## Findings

| | Finding | State |
|---|---|---|
| 1 | A bank's confined customer found its bank's correspondent balance, 125,488.09 at a limit of 10,000, in 26 previews. The bound on a transaction's debits applied only if the caller's *member* was no guard. | Fixed: it also applies to confined callers. The bisection now ends at the limit. |
| 2 | A loan's parties got `null` for `repayment` and `repaid` in the state and in later events. A sum stopped at its first unknown operand. | [Fixed](bugs/sum-hides-second-secret.md) |
| 3 | `daily_position` booked a transaction's whole change under its last operation if it created or adjusted the stock. Issuing 1,000 and redeeming 100 gave `redeemed` +900. | Fixed. A history from a development build keeps the wrong totals until it is deleted. |
| 4 | `receipt_history` had only a transaction's last operation, so a transfer showed an earlier load-out. | Fixed |
| 5 | The audit failed two deposits into one account in one transaction. | Already fixed in a later commit than the tested one |
| 6 | A proof cannot disclose a permit's secret argument by its name. The account's key discloses all of the transaction's payments there. | Open |
| 7 | Rows of `account_statement` have no `arguments`, though the page on reports said that they have the call as in `receipt_history`. | The page is corrected. |

For the first, bounding all callers was rejected: a loan of an earlier version has a public outstanding amount, which would then limit the sum of two repayments from one account.
Grain now states the limit after the payer's own debit, or payments through two correspondents would have shared one limit. The two banks themselves can still exceed the limit with several operations.

## Not tested

Failures of nodes under this load; concurrent atomic transactions; Byzantine ordering; confined callers that use the peer's API directly, or an installed contract that admits them;
a hostile contract; deadlines, enforcements and rulings within atomic transactions; retired commodities; other currencies; the console.

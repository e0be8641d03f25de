# Grain's reports on the forward-built history

**Problem.** `holding_totals` read every receipt (13 s on 10 million keys). The lists of loans, credits and shipments scanned all
members' records, `offers` visited every offer that had ever expired, and `accounts` could not skip a member's customers.

## Totals

| Option | Result |
|---|---|
| One sum for each warehouse, site, commodity, holder and bank | Simple, but a total without a site reads one name for each stock and holder: hundreds of thousands with a few thousand stocks. Not built. |
| That, and a second family without the site | Chosen. A total reads the small family. `shortfall_count` needs the site, so it lists the stocks whose excess is positive and reads only theirs. |

The shortfall used to be an invariant that almost no transaction changed (receipts less balance plus adjustments), because the old index
could follow nothing else. The new one follows every change, so it is now receipts less balance, and the short stocks are the positive sums.

## What waits for a member

A step is a term `pending/MEMBER/SCOPE/KIND/TIME` of its record. A range that starts now skips lapsed requests without reading them, and
`offers` uses the same terms, so an offer costs two terms instead of three.

- A status can depend on a second key: an enforced loan's terms stay open. The term is therefore a candidate, which the report checks.
  That is also why the counts are read and end at 1,000: a sum cannot expire, or see the second key.
- A page gives entries, not the terms that found them. A loan that was both overdue and had an amendment would have appeared twice
  with no way to tell the rows apart. Each record now has at most one step for each member.
- First draft: scope segments `*` (all) and `=` (own), which made two terms for every ordinary offer. Disjoint segments `=` and `+`
  need one, at the price of listing a member's own before its customers'.

## Wrong guess: lists can simply move to the index

Proofs can use no index, since peers of two releases must sign equal answers. Moving `loans` or `accounts` to terms would have ended their
proofs, and no test exported one. `ReportSource.hasIndexes` now lets these lists scan with the same filters. `search` by name has no such
fallback, because a handler gets one page of one scan.

## Exposure

Sums of decrypted amounts in the index would make it constant time, but an indexer sees one key and no secrets, and an enforcement
changes another key. The report decrypts each open loan of a page's rows instead.

It costs 46 µs a loan (5,000 loans, CPU time), so a borrower with more than about 20,000 open loans takes over a second.

## Atomic transactions

The history stores one row for each key and transaction. A tester found that `receipt_history` therefore lost a sale that a load-out followed in
the same transaction, and that `daily_position` booked a stock's whole change under the last call whenever the key ended as a write. No test had
combined these reports with atomic transactions. Both now read the interim values of the result. Validators do not check those, so an
interim revision keeps only the guards that had to endorse.

## Commodities and documents

- Events are decoded without state or configuration, and show bushels. A record of an added commodity therefore stores its name and
  bushel weight, and the configuration can change neither. An ID into the table would have been 10 bytes shorter, but not decodable alone.
- Documents under keys of their own, guarded by the author, would have allowed later additions. But the author and any two members could then
  have replaced one under a later holder, and every read of a receipt would have needed a scan. In the record, the holder guards them too.

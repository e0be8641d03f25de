# Submissions in the console

## Problem

A form kept its `Idempotency-Key` in memory. With the orderers stopped, a user submitted a deposit of 1,000,
reloaded, and entered it again: 2,000 arrived. Forms also submitted whatever the contract could parse, so
a split by "25,500" made receipts of 25 lb and 500 lb.

## Decisions

| Question | Choice | Not chosen |
|---|---|---|
| Where a submission is kept | `localStorage`, one entry each, written before the request. | `sessionStorage`, which ends with the tab. The gateway, which stores nothing and may be the part that is down. |
| When it is forgotten | When the user has seen its outcome in its form, or dismisses it. | When it settles. The first deposit commits as soon as the orderers return, before the user types it again, so the total would still be 2,000. |
| The same values again | Settle the earlier submission. A second operation takes an explicit button. | A key derived from the values, which makes two equal deposits impossible. |
| Repeating | For 10 minutes, then on request. | For ever: a browser that is opened a week later would apply a payment that was since made another way. |
| Computed weights and amounts | The peer simulates the transaction, and the console prints its decoded changes. | The contract's arithmetic in JavaScript, which would be a second set of rules. |
| Stale pages | Render again when the height changes, for at most a tenth of the time. | An event stream per tab, of which a gateway has 64. |

## What failed

The browser tests passed while the Stock page's shortfall, and the Shipments page's status and buttons, were
behind a horizontal scroll bar. Only the screenshots showed it. Each screenshot now also asserts that no
table is wider than the page.

A preview binds nothing: the state can change before Submit. The console therefore also sends what it
displayed, such as the price, the goods and a presentation's number, as arguments that the contract checks.

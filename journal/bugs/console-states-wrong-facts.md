# Pages of the console stated what was not so

**Found by** a tester, which is a model, in a browser. Most of these took a default, or the first answer, for the fact.

| It showed as | Cause | Fix |
|---|---|---|
| A bank that had borrowed read "No site that holds collateral is short" | Its role chose one side of its loans. | Both sides are listed. |
| An offer silently replaced another, or gave two commodities one price | The review checked only for cancelled offers. | Two warnings |
| A declined payment read "The caller cancelled the reference", and a void request "Waits for approval" | Only the key was looked up, and a void or expired request leaves that unsettled. | The submission keeps its request's ID, and follows its status. |
| Requests for 2,500 USD and 2,500 EUR looked alike | The list had no arguments. | It has currency and payee, and the review has the effects. |
| An approval whose answer was lost read as a failure | Every error was shown as one. | Only a refusal is. |
| Nobody could free a receipt after a declined correction, or a transfer | Only the warehouse can, and `pending_actions` has no step for it. | The console compares the warehouse's corrections with their receipts, for To do. |
| A deal was not recognized with its receipts in another order | The parts were compared as a list. | They are sorted first. |
| Two tabs both "issued" one file | Any row on the ledger counted. | Only one that this request has committed does. |
| An upload forgot its columns | One map served as the memory and as the current file's. | They are separate. |
| A truck of `80.000` lb passed, and weights were cut off at 1,024 px | No lower bound; equal column widths | A warning; fixed widths |
| A clerk got buttons beyond its `--functions` | Only roles were read. | The limits are read at sign-in. In an outage, the buttons stay. |

Also fixed: a repaid loan's "pending" dispute, an applied proposal "approved by nobody", a previewed deposit's ID, the link from a dated list of accounts,
a statement's export without its account, a negative "loss", the letter case of a site or a warehouse, advice on `Idempotency-Key` in errors, and a total that differs from its rounded rows without a word.

An account's row had no reason of its freeze, since no query had it; it is now `freeze_reason`. Without a quorum, the cause of a wait was an orderer's "queue is full", which is only a consequence. The SDK now names the stall (`OrdererFaultTest`).
Each tab could leave an edited row without weights in Scale tickets; only the newest is restored.

**Open.** No report has the reason of a declined loan or credit, so only the transaction shows it. Reading it from the block would make `loans` and `credits` fail while that block is offline.

**Cost.** A warehouse's tab reads two more reports every 10 s. Sign-in takes one more query.

**Test.** `staff/approvals.test.ts`, `staff/pages.test.ts`, `staff/tickets.test.ts`, `roles/treasury.test.ts` and `console-answers.test.ts`. The console's text for an expired request is tested with a substituted status, since that takes 72 hours. `IdentityLimitsTest` lets a request with a short lifetime expire on real nodes.

# A payer finds a correspondent account's balance below the limit (open)

**Found by** a tester, which is a model, by bisection.

**Cause.** The bank endorses a covered payment and refuses an uncovered one, so each answer compares the balance with an amount that the payer chose.

**No fix is possible while covered payments commit and no account is overdrawn.** Let a payer send a step s to its own account at the other bank, again and again. Each of these is an ordinary payment, and must commit while it is covered.
The first that does not commit shows that the balance was within s of the sum so far. The payer then sends the money back. That takes one refusal, no preview and no abandoned reservation.

| Option | Why it fails |
|---|---|
| Limit refusals, previews or abandoned attempts | The method above needs one refusal. A bisection is only faster. |
| The bank submits what it endorses | The payer pays itself. |
| Refuse below a secret margin | Covered payments fail, and the payer learns the balance above the margin. |
| Refuse all foreign debits while the balance is below the limit | The payer learns when it is at the limit, and covered payments fail. |

The payments of that method are public, which a bisection's attempts are not. A correspondent that keeps its balance above the limit gives a bisection nothing.

**Test.** `SecretEndorsementTest.answersOfTheBankDoNotSingleOutAForeignBalance` is expected to fail.

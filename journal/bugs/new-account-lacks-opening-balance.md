# A debit ignored the opening balance that its own transaction wrote

**Found** by a tester, which is a model, with an installed contract. Opening an account with 100 and paying 60 in one transaction was rejected. Opening one with -100, and crediting and debiting 60, committed and failed the audit.
Grain opens accounts with 0, so it was not affected.

**Cause.** The account's existence was read from the transaction's own state, and its balance from the snapshot.

**Fix.** Each debit carries the account's integer at the end of its call, which only the contract's process knows. The peer counts the difference from the snapshot's like a payment of the same transaction,
so reservations still use the snapshot's balance. Endorsers of 0.4.0 would compute another outcome, so this waits for rules version 5.

**Test.** `SecretEndorsementTest.debitSeesTheOpeningBalanceThatItsTransactionWrote`.

**Cost.** One more look-up in the call's own keys per debit.

# A suspended arbiter barred an enforcement

**Found by** a tester, which is a model. An arbiter that was suspended, but allowed to transact, voted `bar`. The bar committed, and only a majority could lift it.

**Cause.** `decide_dispute` checked the suspension only when it counted a majority. The arbiter's bar takes another branch.

**Fix.** Grain version 5 rejects that bar. Recording it as an ordinary vote would have looked like a success. A bar from before the suspension stays.

**Cost.** None. The audit does not check this rule, since it must pass version 4.

**Test.** `LoanDisputeTest.suspendedArbiterCannotBar`.

# Two loan rules needed the party that they protect against

**Found** by a tester, which is a model, on real processes.

| Case | Cause | Fix in grain version 5 |
|---|---|---|
| While the borrower's peer was down, the deciding vote for `release` failed, and the bank later took the collateral. | The vote made the borrower the receipt's only guard, and a new guard that is not overridable must endorse. | The released receipt's guards stay overridable. Its next change makes the holder the only stored guard again. |
| A warehouse could block the enforcement of a bank's loan to its own customer. | Collateral whose bank is its holder's member got no overridable guards. | It gets them. `protect_loan` adds them to an open loan of that kind, which needs the issuer once. |

**Not chosen.** Recording the vote apart from the release: the receipts would stay pledged until a further call, which needs a new function.

**Test.** `LoanDisputeTest.majorityReleasesTheCollateralWithoutTheBorrower` and `...OfABorrowerThatHasLeft`, `OwnCustomerLoanTest`, and two cases of `ConfidentialGrainInvariantsTest`.

**Cost.** Until its next change, a majority that colludes can take a released receipt, as it could while the receipt was pledged.

# A customer who was enrolled as in the guide had no buttons

**Found by** a tester, which is a model. With `--customer F1042` and no `--roles`, the console offered no action. With the role `trader`, a review showed neither amount nor direction.

**Cause.** The console required a role that the contract does not, and its test enrolled the customer with that role. A peer reveals only committed amounts to a confined identity, so a preview has none.

**Fix.** A confined identity gets the functions of an owner, including those that either party can call, such as declining a correction. Its review takes
the amounts from the arguments, or from the loan or reversal. The total of an offer by the bushel is the contract's to compute, so the review states the price of a bushel.

A tester, which is a model, then repaid twice as a customer: the check for a repeat finds the debited account by the preview's amounts, which were
still null. It now gets them too, and takes an omitted `customer` for the identity's own.

**Cost.** One query for such a review.

**Test.** `staff/customers.test.ts`. The identities of that directory are enrolled with the guide's commands.

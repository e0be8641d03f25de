# The console ignored a Party filter, and a presented credit's expiry

**Found by** a tester (a model), as leads.

**Symptom.** On Accounts, "Payments between banks" listed the caller's rows under any Party. A presented credit past its expiry
had the badge `presented`, also under the filter `expired`.

**Cause.** The card passed only the filter `height`. The console's list of the statuses that can expire lacked one of the contract's.

**Fix.** The card passes `party`, and the badge follows the contract's statuses.

**Tests.** In `console.test.ts`: "payments between banks follow the party filter" and "a presented credit past its expiry is shown as expired".

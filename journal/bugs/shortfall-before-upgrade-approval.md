# A position had a false shortfall until the upgrade was approved

**Found by** a tester (a model). Peers of this release ran a ledger of 0.1.0, before `config propose upgrade`.
`daily_position --height` invented a shortfall of 40,000 lb, and hid one of 30,000 lb.

**Cause.** A peer rolls back later adjustments below the first contract version that records them. It lowered that
version to the one in force, which was still 1. The earlier test used `cluster up`, which approves the upgrade at once.

**Fix.** The version that the indexer names applies, whichever is in force.

**Cost.** Such a report reads the blocks above its height, as it does after the approval.

**Test.** `PageSourceTest.invariantsAreRolledBackBeforeTheUpgradeIsApproved`.

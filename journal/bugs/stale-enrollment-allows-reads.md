# Ledger reads relied on an old confirmation of the identity

**Found by** CI on a busy machine: in `everyReadEndsAtItsTimeoutWhileThePeersArePaused`, `/v1/governance` answered 200. A tester
(a model) noted that a revoked identity could read the cached block while all own peers were down.

**Cause**, by reading; we did not repeat the CI failure. When no peer answered, `EnrollmentChecker` let its last answer stand, for
any length of time. Once the SDK had marked the paused peers as down, which a slow run gave it time for, it fetched the
configuration from another member's peer. The route thus answered although no own peer had confirmed the caller or the result.

**Fix.** A ledger read or a governance step needs a confirmation of the last 2 s, or waits for one. The session, the network
page, the metrics and open event streams still use the last answer, since they must work in an outage.

**Cost.** Governance through a gateway needs a running peer of its organization.

**Test.** `RevocationTest.enrollmentThatNoPeerConfirmsAllowsNoLedgerRead`. The scenario test is unchanged.

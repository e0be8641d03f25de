# A revoked token completed requests that it had begun

**Found by** a tester (a model): it sent only the headers of a batch and of an approval, revoked the token, and sent the bodies
45 s later. A deposit committed, and the gateway signed a proposal that was drafted after the revocation.

**Cause.** The token was checked only at the headers, and an HTTP/2 body had no deadline.

**Fix.** Checking again at the end of the body was not enough: `Min-Height`, or an outage, holds a complete request for up to
300 s. The token is now also checked before a read or a governance step answers, and before each transaction or cancellation
leaves for ordering, through `AttemptListener.isAuthorized`. A stream is reset if its body takes over 30 s.

**Cost.** Each of the gateway's operations has a listener, and so a trace; not measured. A transaction that has left for
ordering can still commit; revoking its identity stops that too.

**Tests.** `RevocationTest`, `OutageTest.operationWhoseAuthorizationEndsDuringAnOutageIsNotSubmitted`, and
`ConnectionLimitsTest.unfinishedRequestTimesOutOnABusyConnection`.

# An approval applied other effects than the requester had reviewed

**Found** by a tester, which is a model, on real processes. A clerk submitted an offer of 4,500 with `Preview-Digest`. Half of the receipt was redeemed, and the approval committed an offer of 2,250.

**Cause.** Only the gateway compared the digest, with a result. A call that needs an approval has none, and its request held no digest.

**Fix.** The own peer compares the digest before it issues a request, keeps it in the request, and compares it again for the approval. The approver's own header counts too.
The digest is not part of the request's ID, or a repeat without the header would create a second request that binds nothing.

Peers of 0.4.0 ignore the added fields, so the binding held only once all own peers were upgraded. A peer now confirms that its request holds the digest; otherwise the SDK asks the others, and then
reports `UNAVAILABLE`. Such a request is authenticated under another derived key, so a peer of 0.4.0 takes it for none, and neither stores nor approves it.

**Cost.** The peer and the gateway now share one binary encoding of the calls, so a digest of a 0.4.0 gateway can give 412 at a newer one.

**Test.** `LimitCheckTest`, `PreviewedApprovalTest`. On real processes, a peer of 0.4.0 gave 503 for the submission, and 422 for the approval of a request that an upgraded one had stored.

# A customer settled a reference of the member

**Found** twice by testers, which are models, on real processes. A clerk's payment waited for approval. A confined identity paid from its own account under the same key: the request showed `approved`,
and the clerk's look-up gave 200. With `cancel`, such an identity declined the request for good.

**Cause.** All identities shared the references. Only repeats of operations were kept apart, by the endorser, and not look-ups, cancellations or the status of a request.

**Fix.** [Each customer has its own references](../customer-references.md), from rules version 5. For earlier holders, the index itself keeps the identities apart, so no caller can omit that.

**Tests.** `CustomerReferencesTest`, `CustomerScenarioTest`.

# An operation above 1.6 KiB could not be approved

**Found** by a tester, which is a model, on real processes. A clerk's deal of 24 payments got 400, "argument request is not base64", instead of 428.

**Cause.** The encrypted request travels in the failure's message, which the SDK cut to 2,500 characters to bound what a faulty peer can make it keep.

**Fix.** The message of a proposal's `APPROVAL_REQUIRED` stays whole. One from another member is cut where the SDK keeps it. This costs nothing.

**Test.** `IdentityLimitsTest` requests a deal of 100 payments.

# `cluster up` did not upgrade a cluster with a reused node name

Found by a tester (a model). Under 0.2.0 a peer was removed and added again under its name. With this release, `cluster up` timed out.

**Cause.** A certificate of 0.2.0 names no signing key, so it is restricted once its name has had two. The manual upgrade has `member renew` for
that, and `cluster up` lacked the step.

**Fix.** `ReleaseUpgrade.renewAmbiguousCertificates` renews just those certificates before the start, if the directory has their member's root.

**Test.** `ClusterUpCommandTest.renewsOnlyTheOldCertificateOfAReusedName`.

Two of the tester's leads were fixed with it:

| Lead | Now | Test |
|---|---|---|
| `doctor` passed a directory whose `node_id` or signing key is not the configuration's. | A warning, since a new node's directory can precede its update. | `DoctorTest.otherIdOrSigningKeyIsReported` |
| `cluster up` quoted a log record that a full disk had truncated. | It says so. | `NodeProcessTest.doesNotQuoteATruncatedRecord` |

Later fixes: [a moved signing key](renewal-without-signing-key.md) and [other truncations of the log](truncated-node-log.md).

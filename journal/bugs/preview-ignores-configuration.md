# `Preview-Digest` accepted other effects after a configuration update

**Found** by a tester, which is a model, on real processes. A ticket's preview showed 50,897.520 lb. The members lowered the base moisture, and a receipt for 49,398.960 lb committed.

**Cause.** Other effects are accepted if the reads are equal, but results do not list what a contract reads of the configuration. The [read bounds](preview-ignores-read-bounds.md) had been missed likewise.

**Fix.** That half of the digest covers the configuration's number, and so every present and future setting. After any update, an operation whose effects derive from its ID or time needs a new preview.

A second tester found that the other half had the members' version, which is no effect. Any member's key rotation therefore failed every previewed approval request. That half no longer has it.

**Test.** `PreviewConditionTest`, `LimitCheckTest.keyRotationLeavesAPreviewedRequestApprovable`.

# `Preview-Digest` accepted other effects after `isAtLeast` changed its answer

**Found** by a tester (a model), on real processes. An installed contract's preview charged 100, and its submission 900.

**Cause.** Other effects are accepted if the reads are equal, and the digest of the reads left out the read bounds, which were added later.

**Fix.** The digest includes them. This costs nothing.

**Test.** `PreviewConditionTest`.

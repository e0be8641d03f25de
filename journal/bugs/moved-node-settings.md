# `config submit` failed after its update had applied

Found by a tester (a model). A node's `node.yaml` had been moved from the member's directory to its host. No
release had this bug.

**Cause.** The check for a readmitted node read the settings of every node.

**Fix.** A node without settings has no ID to correct, and is skipped.

**Test.** `MemberFilesTest.nodeWhoseSettingsWereMovedToItsHostNeedsNoChange`.

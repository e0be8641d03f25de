# A filter skipped a former member's events

**Found by** a tester (a model).

**Symptom.** `events --caller` passed over a transfer of a member that was removed later.

**Cause.** Blocks were decoded with the newest configuration, which had no name for that member.

**Fix.** Events and blocks use the configuration of their own height. A filter can name a former member.

**Cost.** An old block costs the indexing of its configuration.

**Tests.** `ScriptedNodeReaderTest.filterMatchesAMemberThatWasRemovedLater`.

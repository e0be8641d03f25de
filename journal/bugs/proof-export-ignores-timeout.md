# A proof's export ignored its timeout in its first lookup

**Found** by a tester (a model), on real processes: the status lookup ended after 10 s, whatever `--timeout-s` said.

**Cause.** It used a query's default timeout. The height lookup for a receipt's proof used the reader's.

**Fix.** Both use the export's timeout. No cost.

**Test.** `ScriptedNodeReaderTest.proofExportAppliesItsTimeoutToItsLookups`.

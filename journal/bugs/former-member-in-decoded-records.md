# A member's removal changed the JSON of earlier transactions

**Found by** a developer (a model) by reading, and shown by a tester (a model).

**Symptom.** A deposit's decoded record had the owner `shipper1`, and after that member's removal `organization #4`.

**Cause.** Records were decoded with the names of the configuration in force.

**Fix.** The ID of a former member gives the name that it had last.

**Cost.** One pass over the configuration's history for each former member, whose result is cached.

**Test.** `ScriptedNodeReaderTest.filterMatchesAMemberThatWasRemovedLater`.

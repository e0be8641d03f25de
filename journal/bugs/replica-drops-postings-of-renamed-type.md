# An upgrade that renamed a record type dropped the replica's postings

**Found by** a tester, which is a model, by reading.

**Symptom.** The posting table kept its name, but lost all earlier rows, which no load restores.

**Cause.** `SchemaUpdater` kept the table only for a type of the same name and prefix.

**Fix.** It keeps the table while any type declares it.

**Cost.** None.

**Test.** `ReplicatorTest.upgradeThatRenamesATypeKeepsItsPostings`.

# A ready peer neither served nor repaired blocks

**Found by.** A tester, which is a model.

**Symptom.** This followed a read error, a full archive disk, or a short outage of that disk.

**Cause.** Only a wrong checksum started a repair. The first read of an archived segment had to write its
offset file. The first height was never lowered again.

**Fix.** An unreadable block is fetched, and replaced only then. Offset files are archived too, and a failure
to write one fails no read. The peer looks for returned segments every 5 s.

**Cost.** 8 more archived bytes per block.

**Test.** `HistoryRecoveryTest.unreadableSegmentIsRepaired`, `archiveIsServedAgainOnceItReturns`, and
`AbsentBlocksTest.archivedBlockIsReadOnAFullDisk`.

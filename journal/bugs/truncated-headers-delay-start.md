# A truncated segment of headers could block an orderer's start for minutes

**Found by** a tester, which is a model, by reading. The slow start was not shown on real processes.

**Cause.** The [search for the first height](damaged-header-stays.md) read every damaged record at each of its steps, and each failed read scans the
intact part of the segment. One such read took 39 ms in a 4 MiB segment that was cut in half, on an overloaded machine. That segment had about 10,000 damaged records.

**Fix.** An exponential search finds the end of the damage. With scattered damage it can find a later record, which counts more blocks as retained, never fewer.

**The scrubber** still read each damaged record, once also on the event loop, where a task of 15 s counts as a hung disk. So `SealedSegments` now remembers where its last
failed scan ended. Two reads confirm that the damage is still there, so a repaired file is readable at once. Reads that alternate between two damaged segments still scan.

**Test.** `RecoveryTest.startReadsOnlyAFewRecordsOfATruncatedSegment`. The start opened files 12,237 times, and now under 1,000 times.
In `SegmentedLogTest.failedReadsScanASegmentOnceAndSucceedAfterItsRepair`, 100 lost records took 112,200 reads, and now under 2,224.
In another tester's scenario on real processes, the orderer reported a hung disk and was not ready during the repair. With the fixes it did not, and the repair ended within 20 s. Each ran once.

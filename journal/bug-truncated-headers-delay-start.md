# A truncated segment of headers could block an orderer's start for minutes

**Found by** a tester, which is a model, by reading. It was not shown on real processes.

**Cause.** The [search for the first height](bug-damaged-header-stays.md) read every damaged record at each of its steps, and each failed read scans the
intact part of the segment. One such read took 39 ms in a 4 MiB segment that was cut in half, on an overloaded machine. That segment had about 10,000 damaged records.

**Fix.** An exponential search finds the end of the damage. With scattered damage it can find a later record, which counts more blocks as retained, never fewer.

**Not fixed.** The scrubber still reads each damaged record, and does so once on the event loop when it rewrites the segment.

**Test.** `RecoveryTest.startReadsOnlyAFewRecordsOfATruncatedSegment`. The start opened files 12,237 times, and now under 1,000 times.

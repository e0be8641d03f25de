# The audit failed a peer that had repaired its archive

Found by a tester (a model). A lost archived segment was repaired into `data/blocks`, and the audit reported
it missing twice.

**Cause.** The audit expected consecutive segments in each directory.

**Fix.** `SegmentListing` splits a directory at each gap in which the other has a segment. Merging both into
one log was rejected: after a restore they can overlap with different boundaries, and both copies must be
read.

**Test.** `StoredCopiesTest.segmentBetweenArchivedSegmentsPasses`.

# An archive disk that was mounted late hid segments

**Found by.** A tester, which is a model.

**Symptom.** A peer ran without its archive disk, which was then mounted. It reported `first_height: 1` and no
recovery, but lacked blocks 309 to 620. Its backup and its audit failed.

**Cause.** The peer had archived into the empty mount point, and the disk hid those files. Only a read finds a
missing block. The scrub pauses for an hour between passes, and needs days for a pass over a year's blocks.

**Fix.** Every 5 s the peer compares its segments with the directories, and at a start it reads the archive's last
block. What is missing is repaired, and archived again. It lists the directories anew before it calls a segment
offline. Refusing to archive into an empty directory was rejected: a replaced disk looks the same, and the main
disk would fill.

**Cost.** Two directory listings every 5 s.

**Test.** `HistoryRecoveryTest.segmentsThatAReturnedArchiveHidesAreRepairedWithoutARead`.

A disk with other boundaries [needed a second fix](overlap-within-archive.md).

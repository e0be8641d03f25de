# Ratis's log writer outlived a close

A tester (a model) found it by reading. With a disk that stalled for 4.5 s, `close` returned while the writer ran.

**Cause.** Ratis waits 3 s for that thread, and then frees its direct buffer. A catch-up reopens the same files next.

**Fix.** `RatisServer.close` first stops the writer and waits for it. Waiting afterwards would have left the freed buffer in use.

**Cost.** A close lasts as long as the fsync. Three more private fields of Ratis are used by reflection.

**Test.** `RatisServerTest.closeWaitsForALogWriterThatOutlastsTheTimeoutOfRatis`.

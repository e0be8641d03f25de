# A restarted event pipeline lost events

Found by a tester (a model). `events --cursor-file F | consumer` was stopped after 25 of 150 events. After the
restart, 109 blocks were missing.

**Cause.** The cursor was stored once a line was in the pipe's buffer. Likewise, it could be durable before
the lines in a redirected file were.

**Fix.** Before it stores a cursor, the command syncs a file, or waits until a pipe is empty. An empty pipe
alone is not enough, since most consumers read ahead into a buffer. So the first line of a block is written
only into an empty pipe, and its read confirms the earlier blocks. Buffers of later stages cannot be seen.

**Cost.** Two waits for the consumer at each block that has events. After a kill, the last block with events
is always repeated.

**Test.** `CursorFileTest`.

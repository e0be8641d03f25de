# The event cursor passed unread lines of a socket, and a buffered last block

Found by a tester (a model). With a socket pair as standard output, `events --cursor-file` reached the ledger's
end although nothing was read. With `--to-height`, a buffered consumer that had handled one line of the last
block had confirmed all of it.

**Cause.** Only pipes were awaited. At the exit, an empty pipe confirmed everything that one read had taken.

**Fix.** A socket is awaited through `SIOCOUTQ`. Closing it also empties that queue, but leaves an error, which
is checked. The last line of a block is written only after the earlier ones were read.

**Impossible to fix.** A consumer that fails on the very last line before the exit loses that event. The writer cannot see
the read of the end of the file, a further byte would be a malformed line, and without confirming that line
repeated runs with `--count 1` would never advance. `read a; exit 0` and `read a; exit 1` do the same to the pipe,
so no writer can store different cursors for them. The manual shows how a job keeps the cursor only after its success.

**Cost.** One more wait for each block with several events. As with a pipe, the command does not exit until its
output is read, and a restart reads all blocks since the last matching event again.

**Test.** `CursorFileTest.socketIsTreatedLikeAPipe` and `bufferedReadDoesNotConfirmTheLastBlock`;
`readOfTheLastLineConfirmsIt` and `unreadLastLineIsRepeated` cover the last line.

# A damaged report index gave wrong answers, or crashed the peer

**Found by** a tester (a model). After one flipped bit, a running peer listed 24 of 43 pledged titles and a false
shortfall. An unreadable page killed the JVM with SIGBUS at each start's first report, or failed every report
without a rebuild.

**Cause.** Runs were memory-mapped, and verified only when they were mapped. A failed page is then a signal or an
`InternalError`, and no `IOException`.

**Fix.** Nothing is mapped. Opening a file verifies its checksum in one pass, and keeps a checksum of each 4 KiB page.
Each later read uses a system call and verifies its page. Any failure starts a rebuild. Storing the pages' checksums
would have changed the format without a gain, since the file is read at its opening anyway.

**Cost.** A page that is not one of the run's last two costs an open, a read and a close. That was not measured on a
large index. The checksums take a thousandth of the index's size on the heap.

**Test.** `PageSourceTest.runThatIsDamagedWhileOpenIsRebuilt`. It truncates the file, since a real EIO needs privileges.

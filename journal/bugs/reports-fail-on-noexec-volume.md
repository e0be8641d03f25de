# Reports failed on a data volume without execute permission

**Found by** a tester, which is a model.

**Symptom.** With `data/` mounted `noexec`, every report ended with `failed to map segment from shared object`.

**Cause.** RocksDB's library was unpacked into `data/history`, although the manual asks for execution only in `/tmp`.

**Fix.** It is unpacked into a temporary directory, which is deleted once the library is loaded.

**Cost.** A peer whose temporary directory forbids execution, against the manual, now has no reports until it gets another.

**Test.** `HistoryRecoveryTest.nativeLibraryIsNotLoadedFromTheHistoryDirectory`.

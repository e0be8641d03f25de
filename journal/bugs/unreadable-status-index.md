# An unreadable status index stopped the peer at every start

**Found by.** A tester, which is a model, in one run with a failing sector.

**Cause.** Only a short or wrong file counted as damaged. A read error in a merge was fatal.

**Fix.** A read error counts as damage too, so the file is rebuilt from the blocks. The run with the failing sector was not repeated.

**Cost.** None.

**Test.** `StatusIndexMergerTest.unreadableFileCountsAsDamaged`.

# The reference filters grew without a bound

**Found by** a model, by reading.

**Symptom.** A peer kept 2 bytes of memory for each reference that its organization had ever used, whatever its memory budget.

**Fix.** The smallest filters stay in memory, up to 1/8 of the budget. For each other run, a look-up reads the filter's line from the file.

**Rejected.** Searching such a run without its filter takes about three reads instead of one.

**Cost.** Beyond 64 million references per GiB of budget, a checksummed 4 KiB read for each large run and proposal; not measured. A merge still
builds its filter in memory, at most 512 MiB.

**Test.** `ReferenceIndexTest.filtersStayWithinTheirBudgetAndHideNoHolder`.

# An import issued 1,000 times the weight

Found by a tester (a model). With `--set shrink=1.4`, `908,880 bu` in a file with decimal commas was issued as
908,880 bushels. One moisture of `18,5` did the same to `80.000`.

**Cause.** Any number with one reading, in any column or option, decided the notation of all others.

**Fix.** Only a number of the same column that has the same mark before three digits counts. Leaving out the
options alone would have kept the guess, and so would any number of the column: `79,50` with a dropped digit
divided its whole column by 1,000.

**Cost.** A file with weights such as `80,000` usually needs `--decimal-separator`, which the error names.

**Test.** `ImportPlannerTest.constantProvesNoNotation` and `onlyTheSameUseOfTheMarkInTheColumnProvesNotation`.
Two inputs of `readsFilesAsOfficesSaveThem` relied on the guess, and now prove their notation.

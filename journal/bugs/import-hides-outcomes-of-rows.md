# An import that is paid in part names only 100 rows

Found by a tester, which is a model. Of 400 payments, 250 were rejected and needed new references. Only 100 were named, and the paid ones never.

**Fix.** `--json` has every error, and then also `applied_rows`.

**Test.** `CsvTest.namesTheOutcomeOfEveryRowOfAPartialImport`.

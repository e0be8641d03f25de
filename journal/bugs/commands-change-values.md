# `query` changed a number, and two exports lost a value

Found by a tester (a model). `query` printed 90071992547409.93 as 9.007199254740994E13. `export offers` had no
`site_shortfall`, and `export provenance` an empty `net`.

**Cause.** `query`, `report` and `proof verify` parsed results into a tree of doubles, which also dropped
repeated names and anything after the first value. The export's column list named a field that lots do not
have.

**Fix.** Results are copied token by token; `BigDecimal` would still have rewritten 0.00000001 and -0. Both
columns are filled. `invoke --json` adds `return_value_base64` for a value that is not UTF-8.

**Test.** `ForeignOutputTest` and `ReportWriterTest`.

# Small faults of imports, exports and other commands

**Found by** testers, which are models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A spreadsheet rounded an exported serial of 12 digits. | Serials were written as numbers. | They are text, which is marked from 12 digits on. A file of deals accepts the mark. | `ReportWriterTest.marksALongSerial`, `DealPlanTest` |
| `Total: USD 300.0` | The sum had the decimals of its cells. | It has at least those of its currency. | `DealPlanTest` |
| `--expect-amount` on tickets printed "sum to {}". | No check that the total fits the kind. | A usage error, also for the weights on payments. | `CsvTest` |
| `import --timeout-s 3` waited 10 s. | The look-ups of references and approvals take no timeout. | The import bounds every read. | `RetryingCallsTest` |
| An export's unknown parameter exited with 1. | Only the peer knows the parameters. | Its `INVALID_REQUEST` is a usage error, as for `report`. | `ReportEventProofTest`, for the shared code |
| `config show` gave the default loan periods as 0. | It printed the stored value. | It prints the default that 0 selects, and says so. Likewise the byte quota. | `ConfigurationTextTest` |

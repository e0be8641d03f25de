# JSON field names stayed in the gateway's heap

**Found by** a tester (a model): 631 refused queries, each with two new argument names of 49,000 characters, ended a gateway with 256 MiB.

**Cause.** Jackson's static factories kept every field name in their symbol tables.

**Fix.** Both factories have `CANONICALIZE_FIELD_NAMES` off, which also covers other members' results. A result that is nested deeper
than 64 is now returned as `result_base64`, since the enclosing document could exceed a consumer's depth limit.

**Cost.** Jackson then parses bytes through a reader, and allocates each name.

**Tests.** `JsonTest.fieldNamesAreNotRetainedBetweenDocuments` and `deeplyNestedResultIsBase64`.

# `proof verify --json` printed invalid JSON

Found by a tester (a model), with a contract that emits JSON with CRLF. No release had this bug.

**Cause.** The escaping of control characters also replaced a carriage return between two tokens of the
contract's raw JSON, where no escape is valid.

**Fix.** Such a carriage return becomes a space.

**Test.** `ForeignOutputTest.documentWithCarriageReturnBetweenTokensStaysJson`.

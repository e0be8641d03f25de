# A bank saw its own loan's repayment as confidential

Found in a screenshot of the console's review of `open_loan`. The principal was shown, and principal plus interest was `null`.

**Cause.** A client decodes a record twice: first without keys, to record which secrets the formatter asks for, and then with those.
`SecretReader.findAmount` stopped at the first operand of a sum that it could not read, so the interest was never asked for.
Previews, events and the state's rows share that decoder. The first guess, that previews did not reveal the secrets of records at all, was wrong.

**Fix.** A sum asks for both operands.

**Cost.** A member that cannot read the first operand also looks at the second one's readers.

**Test.** `SecretReaderTest`, and in `officer.test.ts` "the console opens on what waits for the bank, and counts it".

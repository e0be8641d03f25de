# One extra digit divided every weight by 1,000

Found by a tester (a model). 99 weights of `112,450` and one of `1112,450`, `1.080,000` or `056,000` were
imported as about 12,000 lb instead of 12 million.

**Cause.** A single number with one reading proved the notation of its column. A leading zero also counted as
proof that no mark separates thousands, although scales pad their numbers.

**Fix.** The proof takes two numbers, and a tenth of those with that mark. A number that starts with a zero or
a mark proves nothing, and `056,000` is ambiguous. Accepting only numbers with both marks was not enough: one
wrong key turns `1,080,000` into `1.080,000`.

**Cost.** More files need `--decimal-separator`, which the error names.

**Test.** `ImportPlannerTest.typingErrorsAndPaddedNumbersProveNoNotation` and `zeroPaddedNumberIsAmbiguous`.

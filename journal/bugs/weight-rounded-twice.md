# A conforming title could not be honored

**Found by** a tester (a model). A receipt for `5000bu` at a site in kilograms was 280,000.001 lb under a credit for
`5000bu`. A delivery of the same bushels likewise showed a loss. A title too heavy for pounds could not be refused.

**Cause.** Rounded kilograms were converted to the finer pounds, and rounded again.

**Fix.** Grain version 3 compares a title in another unit in kilograms. An outturn that equals the converted quantity of
its bill of lading counts as that quantity.

**Cost.** Such a discrepancy is stated in kilograms.

**Test.** `UnitConversionTest`.

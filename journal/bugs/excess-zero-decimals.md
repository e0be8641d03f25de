# The amount `5.000` booked 5

**Found** by a tester (a model), on real processes. The manual says that money has no more decimals than its currency, and the console relies on it.

**Cause.** The parser refused only the digits that it would have rounded.

**Fix.** The grain contract refuses excess zeros of money too, since `5.000` can mean five thousand. Programs that pad amounts must stop.

**Test.** `TradeOperationsTest.refusesMoneyWithExcessDecimalsThatAreZeros`.

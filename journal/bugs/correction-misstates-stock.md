# A rejected correction stated a stock that never existed

**Found** by a tester (a model), once. The function added the replacement before it removed the receipt, and quoted the sum.

**Fix.** Within one stock it applies the difference as one delta.

**Test.** `CorrectionOperationsTest.rejectionOfACorrectionStatesTheRealStock`.

# The buyer of a forward could settle it by paying itself

**Found** by a tester, which is a model. The delivered receipt reached the buyer another way. The buyer gave it to its own customer, offered it to itself at the agreed price, and called `pay_forward`.

**Cause.** The example checked goods and price through `settle_trade`, which pays whoever holds the receipt.

**Fix.** Delivery and payment ask `grain.get_receipt` whether the seller itself holds the receipt, and the delivery also checks the goods. An offer locks nothing, so `get_forward` says whether it still stands.

**Test.** `ForwardContractTest.buyerCannotSettleByPayingItself`, `showsThatTheSellerHasCancelledItsOffer` and `refusesAnotherPriceOtherGoodsAndALateDelivery`.

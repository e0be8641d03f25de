# Buyers saw no shortfall, and shippers no tolerance

Found by a tester (a model). An offer from a short site and the review of a shipment showed neither.

**Cause.** Offers lacked the column, and `get_receipt` and previews have no shortfall. The description of a
bill omitted the tolerance.

**Fix.** Offers, a receipt's page and the reviews of purchases and loans show the shortfall, or say that it is
not known. Bills show their tolerance.

**Cost.** One report call for each site and commodity.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "a buyer sees a shortfall in the
offers, on the receipt and in the review"; "a shipper reviews the tolerance".

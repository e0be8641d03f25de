# Text was read as numbers, and exports were incomplete

Found by a tester (a model). The license `1042.50` was shown as 1,042.50, and a split by `12500,5` made two
parts. Exports lacked reversals, the header of an empty list, and a mark on `007` or `1-2`.

**Cause.** Values were typed by their appearance. A stray comma reached the contract as a separator. An export
read one report, and took its columns from the rows.

**Fix.** The field's name decides what is a number. The comma is refused. An export reads all of the page's
filtered reports at one height, adds the schema's columns, and marks text as `wuhollow export` does.

**Cost.** Exported text can start with an apostrophe, and files have further columns.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "a review shows text that looks
like a number as typed"; "a split by a weight with a decimal comma is refused"; "an export has reversals, and
marks text that a spreadsheet would convert"; "the export of an empty list has a header".

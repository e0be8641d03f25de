# An import dropped rows and exited with 0

Found by a tester (a model). Rows above the chosen header were skipped, as in two joined files or a sheet
sorted with its header. So were the rows between two ditto marks.

**Cause.** Everything above the header counted as a title. Two lone quotes are, by RFC 4180, one cell.

**Fix.** A row above the header is an error if it could be data: it has a number, and values for over half of
the required columns, under any delimiter. Allowing only one-cell titles would have refused ordinary
letterheads. A cell with a line break and as many delimiters as a row is an error: that is the least that two
quotes in one column enclose. Turning quoting off for tabs would have misread what spreadsheets save.

**Test.** `ImportPlannerTest.refusesDataAboveTheHeader` and `refusesRowsBetweenDittoMarks`.

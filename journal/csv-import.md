# CSV import: duplicates and ambiguous numbers

## Problem

A receipt is a title and cannot be withdrawn, so a repeated or misread row is permanent. The
import must survive a kill, and must notice a row that was edited after it was imported.

## Recognizing imported rows

| Option | Verdict |
|---|---|
| A local progress file | Rejected by design: it is lost with the machine, and misses transactions in flight. |
| A reference per ticket | Rejected by design: `AlreadyCommitted` compares no arguments, so an edited row is skipped silently, and tickets issued by `invoke` have no reference. |
| Compare each row with its lot, which never changes | Chosen. It costs two queries a row, and gives the dry run for free. |

The expected lot comes from running the contract in `ContractHarness`, so the import has no copy of
its rules or of the shrink formula. The memo is not in the lot and later holders can replace it; if it
differs, the first row of the receipt's history decides.

## Numbers

`80.000` is 80 or 80,000. Always requiring `--decimal-separator` refuses most ordinary files. Taking
the notation from any other number lets one moisture typed as `18.5` in a German file divide every
weight by 1,000. So other columns can prove thousands, but only the same column can prove decimals.
The opposite error remains possible: `80.000` meant as 80, in a file whose only other evidence is a
decimal comma. Control totals catch it.

Of 132 generated variants of the two sample files, 99 gave the expected result, 33 were refused, and
none gave another result. Exponents and unknown columns are refused on purpose.

## Figures

One run each, JVM start included, against 4 peers and 4 BFT orderers on the same 32-core machine,
which other jobs kept at a load average of 80 to 130. They are upper bounds.

| Run | Wall time | Client CPU |
|---|---|---|
| Import 100 tickets, cold and warm cluster | 12.9 s, 12.5 s | 12 s, 11 s |
| Import 100,000 tickets | 35.9 s | 75 s |
| The same file again | 22.9 s | 50 s |
| Export 100,100 holdings, index scan included | 8.8 s | 7 s |

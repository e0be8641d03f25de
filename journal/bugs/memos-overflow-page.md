# One member's memos broke another's export

**Found by** a tester (a model). A warehouse issued 1,000 receipts with 16 KiB of U+0001 as their memos. The holder's
`export holdings` then failed, because a page had 98 MB.

**Cause.** A page's budget counted stored values, without the memo's own key or JSON's escapes. `provenance` and the
query `list_receipts` counted nothing.

**Fix.** The handler counts the bytes that it has encoded, and gives the remaining rows back, so the cursor starts
at the first omitted one. The lists of the queries do the same. A query or report retains at most 64 values, and
`provenance` only the records of its page. Refusing control characters would not have covered existing memos.

**Cost.** A list can return fewer than `limit` rows before its end. `provenance` reads a page's records twice.

**Tests.** `PageSizeTest`, `PageSourceTest.truncatedPagesOmitAndRepeatNothing`.

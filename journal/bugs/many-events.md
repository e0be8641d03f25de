# Transactions with many empty events exhausted another member's gateway

**Found by** a tester (a model): a member committed transactions with 16,000 empty events each. Eight reads of such a block ended
another member's gateway with 1 GiB.

**Cause.** An event of 2 bytes became a record and a JSON node, for the whole block at once, and after the read had released its permit.

**Fix.** Block views and event streams decode one transaction at a time, and events are encoded without a tree of all of them. A page
of a block ends after 2 MiB. Block reads and reports hold their permits until the response is encoded, and the number of permits follows the heap.

**Cost.** A page can have fewer rows than `limit`, with a `next_index`. `BlockView.transactions()` decodes at each access.

**Test.** `BlockViewTest.decodesOnlyTheTransactionsThatAreRead`.

# A new call got the height of an earlier one

**Found** by a model, by reading. A `holding_totals` of over 3 s kept its height for any equal request. A call that began after later commits were confirmed got the old total, so the peer answered below an earlier height.

**Fix.** The SDK sends a random `call_id`, and only that call continues at the height.

**Cost.** A new request field. With an older SDK, such a total restarts after each block.

**Test.** `LongReductionTest`. Not run on real processes.

**Caused by this fix.** A tester (a model) saw a total over a million keys time out four times, since each repeat began again. A call that names the
height continues the work, but nothing said so. The error now does, and `LongReductionTest` checks both.

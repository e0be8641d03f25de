/** Benchmarks on generated ledgers: their growth, and the blocks that cost most to validate. */
package org.wuhollow.microbenchmarks.ledger;

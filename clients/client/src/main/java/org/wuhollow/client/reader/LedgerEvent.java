package org.wuhollow.client.reader;

/** A valid transaction. {@code timeMs} is the time of its block. */
public record LedgerEvent(EventCursor cursor, long timeMs, TransactionContent content) {}

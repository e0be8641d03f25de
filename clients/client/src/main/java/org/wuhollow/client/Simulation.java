package org.wuhollow.client;

import org.wuhollow.core.transaction.TransactionResult;

/** What an operation would do to the state after block {@code height}. */
public record Simulation(TransactionResult result, long height) {}

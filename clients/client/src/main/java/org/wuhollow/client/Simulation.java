package org.wuhollow.client;

import org.wuhollow.core.transaction.TransactionResult;

/**
 * What an operation would do to the state after block {@code height}, under the configuration with
 * that number.
 */
public record Simulation(TransactionResult result, long height, long configurationNumber) {}

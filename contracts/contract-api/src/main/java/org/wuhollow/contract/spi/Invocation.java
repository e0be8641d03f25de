package org.wuhollow.contract.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;

/**
 * The input of a simulation, apart from the state.
 *
 * @param arguments in parameter order; null omits one
 * @param maxRangeRows limit on the sum of the row limits of the invocation's scans
 */
@SuppressWarnings("ArrayRecordComponent")
public record Invocation(
    Caller caller,
    List<? extends @Nullable String> arguments,
    long timestampMs,
    byte[] transactionId,
    OrganizationDirectory organizations,
    int maxRangeRows) {}

package org.wuhollow.client.internal.submission;

import java.util.function.Consumer;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.Outcome;

/**
 * A caller's operation or cancellation of a reference.
 *
 * @param startTimeMs when the caller made the request; the timeout counts from then
 */
public record OperationRequest(
    ContractCall call,
    AttemptListener listener,
    long startTimeMs,
    long timeoutMs,
    Consumer<Outcome> outcomeConsumer) {}

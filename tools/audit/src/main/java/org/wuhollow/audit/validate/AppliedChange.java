package org.wuhollow.audit.validate;

import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.state.StateValue;

/**
 * A change of a valid transaction. Null is an absent key; {@code key} is relative to the contract.
 */
@SuppressWarnings("ArrayRecordComponent")
public record AppliedChange(
    int contractId, byte[] key, @Nullable StateValue before, @Nullable StateValue after) {}

package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;

/**
 * A well-formed transaction.
 *
 * @param result null for a cancellation
 */
public record Transaction(
    ByteString id, Proposal proposal, ByteString clientSignature, @Nullable Result result) {}

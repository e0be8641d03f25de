package org.wuhollow.peer.validate;

import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ValidityFlag;

/** The final verdict of a transaction ID, and the position of the copy that received it. */
public record Decision(
    Hash transactionId, long height, int index, ValidityFlag flag, int subject) {}

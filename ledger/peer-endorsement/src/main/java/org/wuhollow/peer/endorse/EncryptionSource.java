package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import org.wuhollow.core.secret.SecretHeader;

/**
 * Supplies the encryptions that one result needs. Only the creator's member can produce them, so
 * the other endorsers adopt its encryptions, and all results are equal.
 */
sealed interface EncryptionSource permits ValueWriter, ForwardedValues {
  /** {@code valueIndex} counts the new values of the result. */
  SealedValue sealArgument(int valueIndex, SecretHeader header, int argumentIndex);

  /** A byte string gets the size of one with at least {@code paddedLength} bytes. */
  SealedValue sealText(int valueIndex, SecretHeader header, ByteString text, int paddedLength);

  ByteString getRequestTag();
}

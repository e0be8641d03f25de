package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Optional;

/** The accounts' valid payments up to the replay's position. Call it while the replay waits. */
@FunctionalInterface
public interface PaymentSums {
  PaymentSums UNKNOWN = (_, _) -> Optional.empty();

  /** Returns nothing if the audit could not decrypt one of the account's payments. */
  Optional<BigInteger> findSum(int contractId, ByteString accountKey);
}

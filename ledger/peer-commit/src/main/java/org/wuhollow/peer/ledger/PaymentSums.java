package org.wuhollow.peer.ledger;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Optional;

/** The sums of the valid payments of the accounts that this peer's organization guards. */
public interface PaymentSums {
  /**
   * Returns an account's credits less its debits up to the height of {@code snapshot}, which must
   * be open. Returns nothing if this peer cannot tell the sum now.
   *
   * @param accountKey a state key, of which this peer's organization is a derived guard
   */
  Optional<BigInteger> findSum(LedgerSnapshot snapshot, ByteString accountKey);
}

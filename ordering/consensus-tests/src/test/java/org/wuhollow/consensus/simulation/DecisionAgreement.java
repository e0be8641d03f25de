package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.wuhollow.orderer.consensus.DecisionPosition;

/** No two decisions at one sequence number of an epoch differ, on any orderer and in any run. */
final class DecisionAgreement implements Invariant {
  private record Key(long epoch, long sequence) {}

  private record Decision(ByteString resumeToken, ByteString value) {}

  private final Map<Key, Decision> decisions = new HashMap<>();

  @Override
  public void onDecided(int ordererId, long epoch, DecisionPosition position, ByteString value) {
    Key key = new Key(epoch, position.sequence());
    Decision decision = new Decision(position.resumeToken(), value);
    if (!decisions.computeIfAbsent(key, _ -> decision).equals(decision)) {
      throw createViolation("orderer " + ordererId + " decided another value at " + key);
    }
  }
}

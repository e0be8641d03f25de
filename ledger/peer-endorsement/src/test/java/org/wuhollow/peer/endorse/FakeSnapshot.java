package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;

/** A snapshot at height 0 whose state a test sets directly. */
class FakeSnapshot implements LedgerSnapshot {
  NetworkConfiguration configuration = new TestChain().getConfiguration();
  private final Map<ByteString, StateEntry> state = new HashMap<>();

  void putValue(ByteString stateKey, long version, ByteString value) {
    state.put(stateKey, new StateEntry(version, OrganizationSet.EMPTY, value));
  }

  @Override
  public long getHeight() {
    return 0;
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return configuration;
  }

  @Override
  public StateEntry get(ByteString stateKey) {
    return state.get(stateKey);
  }

  @Override
  public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
    return List.of();
  }

  @Override
  public void close() {}
}

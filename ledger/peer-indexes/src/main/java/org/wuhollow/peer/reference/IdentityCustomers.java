package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.contract.Caller;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.ClientRecord;

/**
 * Tells to which customer an identity of one organization is confined. A name never changes its
 * customer, and its record outlasts a revocation, so the present state serves for every block.
 * Thread-safe.
 */
final class IdentityCustomers {
  private static final int MAX_CACHED_COUNT = 16_384;
  private static final int SCAN_ROWS = 1_024;

  private final LedgerView ledger;
  private final int organizationId;

  /** Emptied when it is full, since an order of use would cost each reader a write. */
  private final Map<String, Optional<String>> customersByIdentity = new ConcurrentHashMap<>();

  private boolean hasCustomer;
  private long scannedHeight = -1;

  IdentityCustomers(LedgerView ledger, int organizationId) {
    this.ledger = ledger;
    this.organizationId = organizationId;
  }

  Optional<String> findCustomer(String identity) {
    if (identity.equals(Proposal.ADMIN_IDENTITY)) {
      return Optional.empty();
    }
    Optional<String> cached = customersByIdentity.get(identity);
    if (cached != null) {
      return cached;
    }
    try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
      StateEntry entry = snapshot.get(StateKeys.createIdentityKey(organizationId, identity));
      if (entry == null) {
        return Optional.empty();
      }
      Optional<String> customer = decodeCustomer(entry);
      if (customersByIdentity.size() >= MAX_CACHED_COUNT) {
        customersByIdentity.clear();
      }
      customersByIdentity.put(identity, customer);
      return customer;
    }
  }

  /** Returns false only if no confined identity was enrolled up to {@code height}. */
  synchronized boolean mayHaveCustomerAt(long height) {
    if (!hasCustomer && scannedHeight < height) {
      try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
        hasCustomer = scanForCustomer(snapshot);
        scannedHeight = snapshot.getHeight();
      }
    }
    return hasCustomer;
  }

  private boolean scanForCustomer(LedgerSnapshot snapshot) {
    ByteString startKey = StateKeys.createIdentityKey(organizationId, "");
    // '~' sorts above every character of a name.
    ByteString endKey = StateKeys.createIdentityKey(organizationId, "~");
    while (true) {
      List<StateRow> rows = snapshot.scan(startKey, endKey, SCAN_ROWS);
      if (rows.stream().anyMatch(row -> decodeCustomer(row.entry()).isPresent())) {
        return true;
      }
      if (rows.size() < SCAN_ROWS) {
        return false;
      }
      startKey = StateKeys.createSuccessor(rows.getLast().stateKey());
    }
  }

  private static Optional<String> decodeCustomer(StateEntry entry) {
    try {
      return Caller.findCustomer(ClientRecord.parseFrom(entry.value()).getRolesList());
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }
}

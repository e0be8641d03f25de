package org.wuhollow.replica;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.contract.RecordType;
import org.wuhollow.core.crypto.Hash;

/** What a replicator reads of the ledger. Methods block, and throw {@link LedgerException}. */
interface LedgerSource {
  record ContractVersion(String name, int version) {}

  /** A former member's name, and the height at which a later member took it. */
  record NameReuse(String name, long height) {}

  /** The methods are those of the SDK's event stream. */
  interface Events extends AutoCloseable {
    Optional<LedgerEvent> pollEvent(Duration timeout);

    EventCursor getCursor();

    OptionalLong findBlockTimeMs();

    boolean hasUnrevealedSecret();

    Optional<Hash> findBlockHash();

    Optional<String> findFailure();

    @Override
    void close();
  }

  ReplicaPosition.Owner getOwner();

  /** Does not block. No record that was returned so far comes from a later version. */
  List<ContractVersion> listContracts();

  /** Returns the names by which records show present and former members. Does not block. */
  Map<Integer, String> getMemberNames();

  /** For a member that is shown by its ID. Returns empty from a peer of release 0.4.0. */
  Optional<NameReuse> fetchNameReuse(int memberId);

  List<RecordType> listRecordTypes(String contract);

  /** Brings {@link #listContracts} up to date. Throws if the identity may not read all secrets. */
  void prepareSession();

  long fetchHeight();

  /** Asks all own peers, since the one that {@link #fetchHeight} asks can lag. */
  long fetchHighestHeight();

  /** {@code height} is from 1 to that of the ledger. */
  long fetchBlockTimeMs(long height);

  /** {@code height} is from 1 to {@code ledgerHeight}. */
  Hash fetchBlockHash(long height, long ledgerHeight);

  StatePage readState(StateQuery query);

  Events openEvents(EventCursor cursor);
}

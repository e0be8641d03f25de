package org.wuhollow.replica;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Query;
import org.wuhollow.client.reader.BlockSummary;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.RecordType;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;

/** Reads the ledger through the SDK. It omits the identities, which have no record types. */
final class ReaderSource implements LedgerSource {
  private record StreamEvents(EventStream stream) implements Events {
    @Override
    public Optional<LedgerEvent> pollEvent(Duration timeout) {
      return stream.pollEvent(timeout);
    }

    @Override
    public EventCursor getCursor() {
      return stream.getCursor();
    }

    @Override
    public OptionalLong findBlockTimeMs() {
      return stream.findBlockTimeMs();
    }

    @Override
    public boolean hasUnrevealedSecret() {
      return stream.hasUnrevealedSecret();
    }

    @Override
    public Optional<Hash> findBlockHash() {
      return stream.findBlockHash();
    }

    @Override
    public Optional<String> findFailure() {
      return stream.findFailure();
    }

    @Override
    public void close() {
      stream.close();
    }
  }

  private record MemberNames(long configurationNumber, Map<Integer, String> namesById) {}

  private final LedgerClient client;
  private final ClientIdentity identity;
  private final LedgerReader reader;
  private MemberNames memberNames = new MemberNames(-1, Map.of());

  ReaderSource(LedgerClient client, LedgerReader reader, ClientIdentity identity) {
    this.client = client;
    this.identity = identity;
    this.reader = reader.withIdentity(identity);
  }

  @Override
  public ReplicaPosition.Owner getOwner() {
    return new ReplicaPosition.Owner(
        reader.getGenesisHash().toHex(),
        client.getOrganizationId(),
        reader.getConfiguration().getOrganizationName(client.getOrganizationId()));
  }

  @Override
  public List<ContractVersion> listContracts() {
    return reader.getConfiguration().getContracts().stream()
        .filter(contract -> contract.getId() != StateKeys.IDENTITY_CONTRACT_ID)
        .map(contract -> new ContractVersion(contract.getName(), contract.getVersion()))
        .toList();
  }

  @Override
  public Map<Integer, String> getMemberNames() {
    NetworkConfiguration configuration = reader.getConfiguration();
    if (memberNames.configurationNumber() != configuration.getNumber()) {
      memberNames =
          new MemberNames(
              configuration.getNumber(),
              IntStream.range(1, configuration.getMessage().getNextOrganizationId())
                  .boxed()
                  .collect(Collectors.toMap(id -> id, configuration::getLastOrganizationName)));
    }
    return memberNames.namesById();
  }

  @Override
  public Optional<NameReuse> fetchNameReuse(int memberId) {
    NetworkConfiguration earlier = reader.getConfiguration();
    while (earlier.getLastOrganizationName(memberId).equals(Integer.toString(memberId))) {
      earlier = earlier.rewindTo(earlier.getNumber() - 1);
    }
    String name = earlier.getLastOrganizationName(memberId);
    return reader.fetchConfigurationHeight(earlier.getNumber() + 1).stream()
        .mapToObj(height -> new NameReuse(name, height))
        .findFirst();
  }

  @Override
  public List<RecordType> listRecordTypes(String contract) {
    return reader.listRecordTypes(contract);
  }

  @Override
  public void prepareSession() {
    awaitResult(client.refreshConfiguration());
    if (identity.name().equals(ClientIdentity.ADMIN_NAME)) {
      return;
    }
    Query query = Query.of(identity, "identity", "get_identity", Map.of("name", identity.name()));
    String record = awaitResult(client.evaluate(query)).value().toStringUtf8();
    // Its missing secrets would make the other customers' balances unknown for good.
    if (Caller.findCustomer(parseRoles(record)).isPresent()) {
      throw new ReplicaException(
          "identity " + identity.name() + " is confined to a customer; use another --identity");
    }
  }

  @Override
  public long fetchHeight() {
    return reader.fetchHeight();
  }

  @Override
  public long fetchHighestHeight() {
    return reader.fetchHighestHeight();
  }

  @Override
  public long fetchBlockTimeMs(long height) {
    return reader.listBlocks(height, 1).getFirst().timeMs();
  }

  /** Prefers the next block, which the replica needs anyway. Its own can be offline. */
  @Override
  public Hash fetchBlockHash(long height, long ledgerHeight) {
    BlockSummary block = reader.listBlocks(Math.min(height + 1, ledgerHeight), 1).getFirst();
    return block.height() == height ? block.hash() : block.previousHash();
  }

  @Override
  public StatePage readState(StateQuery query) {
    return reader.readState(query);
  }

  @Override
  public Events openEvents(EventCursor cursor) {
    return new StreamEvents(reader.openDecodedEvents(cursor));
  }

  private static List<String> parseRoles(String record) {
    try {
      return new ObjectMapper()
          .readTree(record)
          .path("roles")
          .valueStream()
          .map(JsonNode::asText)
          .toList();
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}

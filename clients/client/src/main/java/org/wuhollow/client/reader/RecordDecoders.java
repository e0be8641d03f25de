package org.wuhollow.client.reader;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Organization;

/**
 * Decodes the records of all contracts, each with the version of the latest configuration, which
 * must read all earlier records. Thread-safe.
 */
final class RecordDecoders {
  /**
   * Changes with their records, and the encrypted values in those.
   *
   * @param missingFormatter not null if a record lacks its decoding only for now
   */
  record DecodedChanges(
      List<KeyChange> changes,
      List<ByteString> requestedSecrets,
      @Nullable MissingFormatterException missingFormatter) {
    DecodedChanges requireFormatter() {
      if (missingFormatter != null) {
        throw missingFormatter;
      }
      return this;
    }
  }

  private record FormerMember(int id, long configurationNumber) {}

  /** The decoder of one version of a contract. */
  private static final class Version {
    private final ContractDefinition definition;
    private final RecordDecoder decoder;
    private volatile @Nullable List<RecordLayout> layouts;

    Version(ContractDefinition definition, RecordDecoder decoder) {
      this.definition = definition;
      this.decoder = decoder;
    }
  }

  private final Supplier<NetworkConfiguration> configuration;
  private final Function<ContractDefinition, RecordDecoder> decoderFactory;
  private final Map<String, Version> versionsByContract = new ConcurrentHashMap<>();
  private final Map<FormerMember, String> formerNames = new ConcurrentHashMap<>();
  private final Map<Long, Map<String, Integer>> formerIdsByConfigurationNumber =
      new ConcurrentHashMap<>();

  /** Uses only the formatters on the class path. */
  RecordDecoders(Supplier<NetworkConfiguration> configuration) {
    this.configuration = configuration;
    decoderFactory = this::createLocalDecoder;
  }

  /** Decodes the records of installed contracts at the peers of {@code caller}. */
  RecordDecoders(Supplier<NetworkConfiguration> configuration, PeerCaller caller) {
    this.configuration = configuration;
    decoderFactory =
        contract ->
            contract.getCodeHash().isEmpty()
                ? createLocalDecoder(contract)
                : new RemoteRecordDecoder(caller, contract, createLocalDecoder(contract));
  }

  /** Returns one result for each group of changes, with one call of each contract's decoder. */
  List<DecodedChanges> decodeChanges(List<List<KeyChange>> groups, RevealedSecrets secrets) {
    Map<String, List<RecordDecoder.Request>> requestsByContract = new HashMap<>();
    for (List<KeyChange> group : groups) {
      for (KeyChange change : group) {
        if (change.kind() != KeyChange.Kind.DELETE) {
          requestsByContract
              .computeIfAbsent(change.contract(), contract -> new ArrayList<>())
              .add(createRequest(change));
        }
      }
    }
    Map<String, Iterator<RecordDecoder.Result>> resultsByContract = new HashMap<>();
    requestsByContract.forEach(
        (contract, requests) ->
            findVersion(contract)
                .map(version -> version.decoder.decodeRecords(requests, secrets))
                .ifPresent(results -> resultsByContract.put(contract, results.iterator())));
    return groups.stream().map(group -> attachRecords(group, resultsByContract)).toList();
  }

  /**
   * Decodes again the groups that hold secrets, with what {@code revealer} returns for those.
   * Throws {@link MissingFormatterException}.
   */
  List<DecodedChanges> decodeWithSecrets(
      List<List<KeyChange>> groups, Function<List<ByteString>, RevealedSecrets> revealer) {
    List<DecodedChanges> decoded = new ArrayList<>(decodeChanges(groups, RevealedSecrets.NONE));
    decoded.forEach(DecodedChanges::requireFormatter);
    List<Integer> indexes =
        IntStream.range(0, groups.size())
            .filter(index -> !decoded.get(index).requestedSecrets().isEmpty())
            .boxed()
            .toList();
    RevealedSecrets secrets =
        revealer.apply(
            decoded.stream().flatMap(group -> group.requestedSecrets().stream()).toList());
    Iterator<DecodedChanges> revealed =
        decodeChanges(indexes.stream().map(groups::get).toList(), secrets).iterator();
    indexes.forEach(index -> decoded.set(index, revealed.next().requireFormatter()));
    return decoded;
  }

  /** Returns the contracts of {@code changes} whose formatter is in a JAR, and can thus be slow. */
  Set<String> listInstalledContracts(List<KeyChange> changes) {
    NetworkConfiguration current = configuration.get();
    Set<String> names = Set.of();
    for (KeyChange change : changes) {
      ContractDefinition definition = current.findContract(change.contract());
      if (definition != null
          && !definition.getCodeHash().isEmpty()
          && !names.contains(change.contract())) {
        names = Sets.union(names, Set.of(change.contract())).immutableCopy();
      }
    }
    return names;
  }

  List<RecordLayout> listLayouts(String contract) {
    Version version = findVersion(contract).orElse(null);
    if (version == null) {
      return List.of();
    }
    List<RecordLayout> layouts = version.layouts;
    if (layouts == null) {
      layouts = version.decoder.listRecordTypes().stream().map(RecordLayout::new).toList();
      version.layouts = layouts;
    }
    return layouts;
  }

  /** Throws with {@link ErrorCode#REJECTED} if the contract's types are invalid. */
  Optional<RecordLayout> findLayout(String contract, String key) {
    for (RecordLayout layout : listLayouts(contract)) {
      if (key.startsWith(layout.getType().keyPrefix())) {
        return Optional.of(layout);
      }
    }
    return Optional.empty();
  }

  private RecordDecoder createLocalDecoder(ContractDefinition contract) {
    return new LocalRecordDecoder(RecordFormatter.load(contract.getName()), this::getMemberName);
  }

  private Optional<Version> findVersion(String contract) {
    ContractDefinition definition = configuration.get().findContract(contract);
    if (definition == null) {
      return Optional.empty();
    }
    Version version = versionsByContract.get(contract);
    if (version == null || !version.definition.equals(definition)) {
      version = new Version(definition, decoderFactory.apply(definition));
      versionsByContract.put(contract, version);
    }
    return Optional.of(version);
  }

  /** An unreadable payment still names its account. */
  private static RecordDecoder.Request createRequest(KeyChange change) {
    Long amount = change.amount();
    return new RecordDecoder.Request(
        change.key(),
        change.kind() == KeyChange.Kind.WRITE ? change.value() : null,
        amount == null ? 0 : amount);
  }

  private static DecodedChanges attachRecords(
      List<KeyChange> changes, Map<String, Iterator<RecordDecoder.Result>> resultsByContract) {
    List<KeyChange> decoded = new ArrayList<>(changes.size());
    List<ByteString> requestedSecrets = new ArrayList<>();
    MissingFormatterException missingFormatter = null;
    for (KeyChange change : changes) {
      Iterator<RecordDecoder.Result> results = resultsByContract.get(change.contract());
      if (results == null || change.kind() == KeyChange.Kind.DELETE) {
        decoded.add(change);
        continue;
      }
      RecordDecoder.Result result = results.next();
      requestedSecrets.addAll(result.requestedSecrets());
      if (result.missingFormatter() != null) {
        missingFormatter = result.missingFormatter();
      }
      decoded.add(
          change.withRecord(
              result
                  .json()
                  .map(
                      json ->
                          change.amount() == null
                              ? RecordLayout.replaceField(json, "delta", null)
                              : json)
                  .orElse(null)));
    }
    return new DecodedChanges(
        List.copyOf(decoded), List.copyOf(requestedSecrets), missingFormatter);
  }

  /**
   * Returns {@link #getMemberName} of the member that {@code name} meant under {@code original}.
   */
  String resolveMemberName(NetworkConfiguration original, String name) {
    Organization member = original.findOrganization(name);
    Integer id =
        member != null
            ? Integer.valueOf(member.getId())
            : formerIdsByConfigurationNumber
                .computeIfAbsent(original.getNumber(), unused -> mapFormerIdsByName(original))
                .get(name);
    return id == null ? name : getMemberName(id);
  }

  private static Map<String, Integer> mapFormerIdsByName(NetworkConfiguration original) {
    return original.listFormerOrganizationIds().stream()
        .collect(Collectors.toMap(original::getLastOrganizationName, id -> id, Math::max));
  }

  /** Returns the decimal ID of a former member whose name a later one has taken. */
  String getMemberName(int id) {
    NetworkConfiguration current = configuration.get();
    // A record can hold any ID, and only those of former members may enter the cache.
    boolean isFormerMember =
        current.findOrganization(id) == null
            && id > 0
            && id < current.getMessage().getNextOrganizationId();
    return isFormerMember
        ? formerNames.computeIfAbsent(
            new FormerMember(id, current.getNumber()), key -> current.getLastOrganizationName(id))
        : current.getOrganizationName(id);
  }
}

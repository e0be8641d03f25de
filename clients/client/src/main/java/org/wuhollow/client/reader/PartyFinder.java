package org.wuhollow.client.reader;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.client.reader.TransactionDecoder.PublicTransaction;
import org.wuhollow.contract.RecordType;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesResponse;

/**
 * Finds the members and customers that transactions concern: their callers, and those that a
 * changed record names before or after the change. Thread-safe.
 */
final class PartyFinder {
  /** The party of a transaction whose parties cannot be told. Every filter matches it. */
  static final String ANY_PARTY = "/";

  /** Its payload is the JSON string {@code "MEMBER/CUSTOMER"} of a customer that it concerns. */
  private static final String CUSTOMER_EVENT = "customer";

  private static final Pattern CUSTOMER_PAYLOAD = Pattern.compile("\"([^/\"]+)/([^/\"]+)\"");

  private static final long MAX_CACHE_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 32, 64 << 20);

  private static final int CACHE_ITEM_OVERHEAD_BYTES = 64;

  /** One transaction's parties. {@code missingFormatter} is not null while they are incomplete. */
  static final class Parties {
    final Set<String> names = new HashSet<>();
    @Nullable MissingFormatterException missingFormatter;
  }

  /** A transaction of a block that {@code decoder} decodes. */
  record Subject(TransactionDecoder decoder, PublicTransaction transaction) {
    long getVersion() {
      return Versions.of(decoder.height(), transaction.stored().index());
    }
  }

  private record RecordVersion(String contract, String key, long version) {
    int estimateBytes(List<String> names) {
      return 3 * CACHE_ITEM_OVERHEAD_BYTES
          + key.length()
          + names.stream().mapToInt(name -> CACHE_ITEM_OVERHEAD_BYTES + name.length()).sum();
    }
  }

  private record Lookup(
      String contract,
      String key,
      RecordLayout layout,
      ReplacedValuesRequest.Change change,
      Parties parties) {}

  private final RecordDecoders records;
  private final ReplacedValues replacedValues = new ReplacedValues();

  /**
   * Without it, a stream would wait for a lagging history whenever a recent record changes again.
   */
  private final Cache<RecordVersion, List<String>> namesByRecord =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHE_BYTES)
          .weigher(RecordVersion::estimateBytes)
          .build();

  PartyFinder(RecordDecoders records) {
    this.records = records;
  }

  /**
   * Returns one result for each of {@code subjects}, in ledger order. A deferred one has no party.
   */
  List<Parties> findParties(List<Subject> subjects, PeerCaller caller) {
    List<Parties> results = new ArrayList<>(subjects.size());
    List<Lookup> lookups = new ArrayList<>();
    for (Subject subject : subjects) {
      var parties = new Parties();
      results.add(parties);
      parties.missingFormatter = subject.transaction().missingFormatter();
      try {
        if (parties.missingFormatter == null && !subject.transaction().isDeferred()) {
          addOwnParties(subject, parties.names);
          addReplacedParties(subject, parties, lookups);
        }
      } catch (MissingFormatterException e) {
        parties.missingFormatter = e;
      } catch (LedgerException e) {
        if (e.getCode() != ErrorCode.REJECTED) {
          throw e;
        }
        // The contract's types are invalid, which must not stop a stream.
        parties.names.add(ANY_PARTY);
      }
    }
    completeLookups(lookups, caller);
    return results;
  }

  private void addOwnParties(Subject subject, Set<String> names) {
    TransactionContent content = subject.transaction().content();
    names.add(content.organization());
    for (TransactionContent.ContractEvent event : content.events()) {
      // One member writes the identity contract's results alone.
      if (event.name().equals(CUSTOMER_EVENT)
          && !event
              .contract()
              .equals(
                  subject
                      .decoder()
                      .configuration()
                      .getContractName(StateKeys.IDENTITY_CONTRACT_ID))) {
        Matcher matcher = CUSTOMER_PAYLOAD.matcher(event.payload().toStringUtf8());
        if (matcher.matches()) {
          String member =
              records.resolveMemberName(subject.decoder().configuration(), matcher.group(1));
          names.add(member);
          names.add(EventAttribute.joinNames(member, matcher.group(2)));
        }
      }
    }
    for (KeyChange change : content.changes()) {
      RecordLayout layout = findPartyLayout(change.contract(), change.key());
      if (layout != null && change.kind() == KeyChange.Kind.WRITE) {
        List<String> written = listNames(layout, change.record());
        namesByRecord.put(
            new RecordVersion(change.contract(), change.key(), subject.getVersion()), written);
        names.addAll(written);
      } else if (layout != null
          && change.kind() == KeyChange.Kind.ADD
          && (change.record() != null || layout.getType().sum().isPresent())) {
        names.addAll(listNames(layout, change.record()));
      }
    }
  }

  /** Adds the parties of the cached records, and a look-up for each other one. */
  private void addReplacedParties(Subject subject, Parties parties, List<Lookup> lookups) {
    if (subject.transaction().content().changes().isEmpty()) {
      return;
    }
    NetworkConfiguration configuration = subject.decoder().configuration();
    BundleEntry.Transaction stored = Objects.requireNonNull(subject.transaction().stored().entry());
    for (KeyEntry entry :
        TransactionResult.decode(Proposal.decode(stored.proposal()), stored.result()).keys()) {
      if (entry.change() == null
          || entry.change() instanceof Change.Add
          || entry.readVersion() == Versions.ABSENT) {
        continue;
      }
      String contract = configuration.getContractName(StateKeys.getContractId(entry.stateKey()));
      String key = StateKeys.getContractKey(entry.stateKey()).toStringUtf8();
      RecordLayout layout = findPartyLayout(contract, key);
      if (layout == null || keepsParties(entry, configuration.findContract(contract))) {
        continue;
      }
      List<String> cached =
          namesByRecord.getIfPresent(new RecordVersion(contract, key, entry.readVersion()));
      if (cached != null) {
        parties.names.addAll(cached);
        continue;
      }
      ReplacedValuesRequest.Change change =
          ReplacedValuesRequest.Change.newBuilder()
              .setStateKey(entry.stateKey())
              .setVersion(subject.getVersion())
              .setReadVersion(entry.isRead() ? entry.readVersion() : Versions.ABSENT)
              .build();
      lookups.add(new Lookup(contract, key, layout, change, parties));
    }
  }

  /**
   * A bundled contract reads each record whose parties it changes. Looking up its other writes
   * would make every block wait for the history.
   */
  private static boolean keepsParties(KeyEntry entry, @Nullable ContractDefinition contract) {
    return !entry.isRead()
        && entry.change() instanceof Change.Write
        && contract != null
        && contract.getCodeHash().isEmpty();
  }

  private void completeLookups(List<Lookup> lookups, PeerCaller caller) {
    List<ReplacedValuesResponse.Value> values =
        replacedValues.fetchValues(caller, lookups.stream().map(Lookup::change).toList());
    List<Lookup> found = new ArrayList<>();
    List<List<KeyChange>> writes = new ArrayList<>();
    for (int index = 0; index < lookups.size(); index++) {
      Lookup lookup = lookups.get(index);
      ReplacedValuesResponse.Value value = values.get(index);
      if (value.getIsUnknown()) {
        lookup.parties().names.add(ANY_PARTY);
      } else if (value.hasValue()) {
        found.add(lookup);
        writes.add(
            List.of(
                new KeyChange(
                    lookup.contract(), lookup.key(), KeyChange.Kind.WRITE, value.getValue(), 0L)));
      }
    }
    List<RecordDecoders.DecodedChanges> decoded =
        records.decodeChanges(writes, RevealedSecrets.NONE);
    for (int index = 0; index < found.size(); index++) {
      Lookup lookup = found.get(index);
      lookup
          .parties()
          .names
          .addAll(listNames(lookup.layout(), decoded.get(index).changes().getFirst().record()));
      if (decoded.get(index).missingFormatter() != null) {
        lookup.parties().missingFormatter = decoded.get(index).missingFormatter();
      }
    }
  }

  /** Returns null unless the key's type can name a member. */
  private @Nullable RecordLayout findPartyLayout(String contract, String key) {
    return records.findLayout(contract, key).filter(RecordLayout::hasMemberField).orElse(null);
  }

  private static List<String> listNames(RecordLayout layout, @Nullable String json) {
    List<@Nullable String> values = json == null ? null : layout.readFields(json).orElse(null);
    if (values == null) {
      return List.of(ANY_PARTY);
    }
    List<String> names = new ArrayList<>();
    List<RecordType.Field> fields = layout.getType().fields();
    for (int index = 0; index < fields.size(); index++) {
      String member = values.get(index);
      if (member != null && fields.get(index).type() == RecordType.FieldType.MEMBER) {
        names.add(member);
        String customerPath = fields.get(index).customerPath();
        String customer =
            customerPath.isEmpty() ? null : values.get(layout.getFieldIndex(customerPath));
        if (customer != null) {
          names.add(EventAttribute.joinNames(member, customer));
        }
      }
    }
    return names;
  }
}

package org.wuhollow.contract.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.RecordTypeCodec;

/**
 * The entry points of the child's contract. It asks for reports, the indexer and the formatter only
 * when the peer does, so a fault in those cannot affect a transaction.
 */
final class ContractCode implements ContractInspector {
  static final List<RemoteMethod> INSPECTOR_METHODS =
      RemoteMethod.listMethods(ContractInspector.class);
  static final ValueCodec EFFECTS_CODEC = ValueCodec.forType(CommittedEffects.class);

  private static final int MAX_BYTES_PER_CHAR = 3;
  private static final FormattedRecord UNDECODED = new FormattedRecord("", List.of());

  /** Reveals the client's secrets, and records those that the formatter asks for. */
  private record RecordingReader(Map<ByteBuffer, RevealedSecret> secrets, List<byte[]> requested)
      implements SecretReader {
    @Override
    public OptionalLong findUnits(byte[] encrypted) {
      return findSecret(encrypted).map(RevealedSecret::units).orElse(OptionalLong.empty());
    }

    @Override
    public Optional<String> findText(byte[] encrypted) {
      return findSecret(encrypted).map(RevealedSecret::text);
    }

    private Optional<RevealedSecret> findSecret(byte[] encrypted) {
      requested.add(encrypted.clone());
      return Optional.ofNullable(secrets.get(ByteBuffer.wrap(encrypted)));
    }
  }

  private final Contract contract;
  private final ContractDescriptor descriptor;
  private @Nullable BatchIndexer indexer;

  ContractCode(Contract contract) {
    this.contract = contract;
    descriptor = contract.getDescriptor();
  }

  ContractDescriptor getDescriptor() {
    return descriptor;
  }

  ContractFunction createReportFunction(String name, ReportSource source) {
    Report report =
        contract.getReports().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow();
    return new ContractFunction(
        name, report.parameterNames(), true, context -> report.handler().invoke(context, source));
  }

  ContractFunction createEffectsCheck(CommittedEffects effects) {
    return new ContractFunction(
        effects.function(),
        descriptor.findFunction(effects.function()).orElseThrow().parameterNames(),
        true,
        context -> contract.checkEffects(context, effects));
  }

  @Override
  public Map<String, List<String>> getParameterNamesByReport() {
    Map<String, List<String>> parameterNames = new LinkedHashMap<>();
    contract
        .getReports()
        .forEach(one -> parameterNames.putIfAbsent(one.name(), one.parameterNames()));
    return parameterNames;
  }

  @Override
  public List<FormattedRecord> formatRecords(
      List<RecordChange> changes,
      Map<Integer, String> namesByOrganizationId,
      List<RevealedSecret> secrets) {
    RecordFormatter formatter = contract.getRecordFormatter();
    OrganizationNames names = id -> namesByOrganizationId.getOrDefault(id, "organization #" + id);
    Map<ByteBuffer, RevealedSecret> secretsByBytes = new HashMap<>();
    secrets.forEach(secret -> secretsByBytes.put(ByteBuffer.wrap(secret.encrypted()), secret));
    return mapWithinLimit(
        changes,
        change -> formatRecord(formatter, change, names, secretsByBytes),
        ContractCode::estimateBytes);
  }

  @Override
  public byte[] encodeRecordTypes() {
    return RecordTypeCodec.encode(contract.getRecordFormatter().listRecordTypes());
  }

  @Override
  public Scope getScope() {
    return getIndexer().getScope();
  }

  @Override
  public List<IndexedEntry> indexEntries(List<StateEntry> entries) {
    return mapWithinLimit(
        entries,
        entry -> getIndexer().indexEntries(List.of(entry)).getFirst(),
        indexed ->
            indexed.terms().stream().mapToInt(ContractCode::estimateBytes).sum()
                + estimateBytes(indexed.invariants()));
  }

  @Override
  public List<List<Amount>> indexEffects(List<Indexer.KeyEffect> effects) {
    return mapWithinLimit(
        effects,
        effect -> getIndexer().indexEffects(List.of(effect)).getFirst(),
        ContractCode::estimateBytes);
  }

  private BatchIndexer getIndexer() {
    if (indexer == null) {
      indexer = BatchIndexer.of(contract.getIndexer());
    }
    return indexer;
  }

  private static <T, R> List<R> mapWithinLimit(
      List<T> items, Function<T, R> mapper, ToIntFunction<R> sizeEstimator) {
    List<R> results = new ArrayList<>();
    long byteCount = 0;
    while (results.size() < items.size() && byteCount < MAX_RESULT_BYTES) {
      results.add(mapper.apply(items.get(results.size())));
      byteCount += MessageReader.ITEM_OVERHEAD_BYTES + sizeEstimator.applyAsInt(results.getLast());
    }
    return results;
  }

  private static int estimateBytes(String text) {
    return MessageReader.ITEM_OVERHEAD_BYTES + MAX_BYTES_PER_CHAR * text.length();
  }

  private static int estimateBytes(List<Amount> amounts) {
    return amounts.stream().mapToInt(amount -> estimateBytes(amount.name())).sum();
  }

  private static int estimateBytes(FormattedRecord formatted) {
    return estimateBytes(formatted.json())
        + formatted.requestedSecrets().stream()
            .mapToInt(secret -> MessageReader.ITEM_OVERHEAD_BYTES + secret.length)
            .sum();
  }

  /** A record's guards can write any bytes, which must not keep the other records undecoded. */
  private static FormattedRecord formatRecord(
      RecordFormatter formatter,
      RecordChange change,
      OrganizationNames names,
      Map<ByteBuffer, RevealedSecret> secrets) {
    var reader = new RecordingReader(secrets, new ArrayList<>());
    try {
      Optional<String> json =
          change.value().isPresent()
              ? formatter.formatValue(change.key(), change.value().get(), names, reader)
              : formatter.formatDelta(change.key(), change.delta(), names);
      var formatted = new FormattedRecord(json.orElse(""), reader.requested());
      return estimateBytes(formatted) <= MAX_RESULT_BYTES ? formatted : UNDECODED;
    } catch (RuntimeException e) {
      return UNDECODED;
    }
  }
}

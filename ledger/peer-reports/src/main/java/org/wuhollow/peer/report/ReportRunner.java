package org.wuhollow.peer.report;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.peer.endorse.Authenticator;
import org.wuhollow.peer.endorse.RequestFailure;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.index.InvariantMonitor;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.NamedArgument;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;

/** Resolves a report's names and runs its handler. */
final class ReportRunner implements AutoCloseable {
  static final int MAX_ROW_LIMIT = 1_000;

  /** Only bundled contracts have reports, and each bounds its own scans. */
  private static final int MAX_SCAN_ROWS = Integer.MAX_VALUE;

  private static final int MAX_CACHED_DIRECTORY_COUNT = 16;
  private static final int MAX_INTERRUPTED_REDUCTION_COUNT = 256;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

  private final IndexEnvironment environment;
  private final InitialValues initialValues;
  private final ReportSecrets secrets;
  private final InstantSource clock;
  private final Cache<Long, OrganizationDirectory> directoriesByConfigurationNumber =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_DIRECTORY_COUNT).build();
  private final InterruptedReports interruptedReports;

  /** Is separate, since any member may ask for an attestation. */
  private final InterruptedReports interruptedAnswers;

  /** By request without its timestamp, the height and time at which a reduction continues. */
  private final Cache<ReportRequest, PageCursor> interruptedCursors =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_INTERRUPTED_REDUCTION_COUNT)
          .expireAfterWrite(RETRY_TIMEOUT)
          .build();

  private final Map<String, Contract> contractsByName = new HashMap<>();
  private final Map<Integer, ContractIndexes> indexesByContractId = new ConcurrentHashMap<>();
  private final Set<InvariantMonitor> monitors = new HashSet<>();
  private long monitoredConfigurationNumber = -1;

  ReportRunner(
      IndexEnvironment environment,
      InitialValues initialValues,
      Iterable<Contract> contracts,
      ReportSecrets secrets,
      InstantSource clock) {
    this.environment = environment;
    this.initialValues = initialValues;
    this.secrets = secrets;
    this.clock = clock;
    var historyCache = new HistoryCache(environment.summary(), environment.directory());
    interruptedReports = new InterruptedReports(historyCache);
    interruptedAnswers = new InterruptedReports(historyCache);
    contracts.forEach(contract -> contractsByName.put(contract.getDescriptor().name(), contract));
  }

  /** For one thread only, which owns the indexes. */
  ReportResponse runReport(LedgerSnapshot snapshot, int organizationId, ReportRequest request) {
    if (request.getRowLimit() < 1 || request.getRowLimit() > MAX_ROW_LIMIT) {
      throw createInvalidRequest(
          "the row limit is " + request.getRowLimit() + ", but must be from 1 to " + MAX_ROW_LIMIT);
    }
    ReportCall call = request.getCall();
    requireHeight(snapshot, request.getMinHeight());
    ReportRequest retryKey = request.toBuilder().clearTimestampMs().build();
    Optional<PageCursor> interruptedCursor =
        Optional.ofNullable(interruptedCursors.asMap().remove(retryKey));
    PageCursor cursor =
        request.getCursor().isEmpty()
            ? interruptedCursor.orElseGet(() -> createFirstCursor(snapshot, request))
            : PageCursor.decode(request.getCursor(), call);
    requireHeight(snapshot, cursor.height());
    OrganizationDirectory organizations =
        getOrganizations(
            snapshot,
            cursor.height() == snapshot.getHeight()
                ? snapshot.getConfiguration().getNumber()
                : HeightContext.readContext(environment.blocks(), cursor.height())
                    .configurationNumber());
    // The caller can have joined above the height.
    Organization caller =
        organizations
            .findById(organizationId)
            .orElse(new Organization(organizationId, "", Set.of()));
    ContractDefinition definition = resolveDefinition(snapshot, call);
    Contract contract = resolveContract(snapshot, definition);
    ContractIndexes indexes = getIndexes(definition);
    var target =
        new InterruptedReports.Target(
            call, cursor.height(), request.getCursor(), request.getRowLimit());
    ReportProgress progress = interruptedReports.getProgress(target);
    var state =
        new HistoricalState(
            snapshot,
            definition,
            indexes,
            cursor.height(),
            environment.blocks(),
            initialValues,
            progress);
    var source = new PageSource(state, indexes, cursor, request.getRowLimit());
    source.setDecrypter(secret -> secrets.findText(snapshot.getConfiguration(), secret));
    source.resumeReduction(progress.reduction);
    ByteString value;
    boolean canContinue = false;
    try {
      value =
          invokeHandler(
              organizations,
              resolveReport(contract, call),
              call,
              new Caller(caller, "", Set.of()),
              cursor.timeMs(),
              state,
              source,
              secrets.createReader(snapshot.getConfiguration(), state, progress));
    } catch (IndexNotReadyException e) {
      progress.reduction = source.getReduction();
      boolean keepsHeight = interruptedCursor.isPresent() || source.isReductionTimedOut();
      if (request.getCallId() != 0 && keepsHeight) {
        interruptedCursors.put(retryKey, cursor);
      }
      canContinue = keepsHeight || request.hasHeight() || !request.getCursor().isEmpty();
      throw e;
    } finally {
      interruptedReports.endRequest(target, progress, canContinue);
    }
    PageCursor nextCursor = source.getNextCursor();
    return ReportResponse.newBuilder()
        .setHeight(cursor.height())
        .setValue(value)
        .setNextCursor(nextCursor == null ? ByteString.EMPTY : nextCursor.encode(call))
        .build();
  }

  /** Checks one block for each contract with invariants, and returns false if there is none. */
  boolean advanceMonitors() {
    NetworkConfiguration configuration = environment.ledger().getConfiguration();
    if (monitoredConfigurationNumber != configuration.getNumber()) {
      monitoredConfigurationNumber = configuration.getNumber();
      for (ContractDefinition definition : configuration.getContracts()) {
        findCurrentContract(configuration, definition.getId())
            .filter(contract -> !contract.getIndexer().getInvariantKeyPrefixes().isEmpty())
            .ifPresent(_ -> monitors.add(getIndexes(definition).getInvariantMonitor()));
      }
    }
    boolean hasMoreBlocks = false;
    for (InvariantMonitor monitor : monitors) {
      hasMoreBlocks |= monitor.checkNextBlock();
    }
    return hasMoreBlocks;
  }

  /** For the thread that calls {@link #advanceMonitors}. */
  void storeMonitors() {
    monitors.forEach(InvariantMonitor::storeHeights);
  }

  /**
   * This release's indexer also serves the previous version's reports. Otherwise all peers would
   * rebuild their indexes at the same time, at the activation.
   */
  private ContractIndexes getIndexes(ContractDefinition definition) {
    Contract contract = Objects.requireNonNull(contractsByName.get(definition.getName()));
    return indexesByContractId.computeIfAbsent(
        definition.getId(),
        id ->
            new ContractIndexes(environment, id, contract.getIndexer(), initialValues::awaitValue));
  }

  /**
   * A report at a given height has the time of that block. A current one has the caller's time, as
   * a query does, since the last block of an idle ledger can be days old.
   */
  private PageCursor createFirstCursor(LedgerSnapshot snapshot, ReportRequest request) {
    long height = request.hasHeight() ? request.getHeight() : snapshot.getHeight();
    requireHeight(snapshot, height);
    if (request.hasHeight() || request.getTimestampMs() <= 0) {
      return PageCursor.ofFirstPage(
          height, HeightContext.readContext(environment.blocks(), height).blockTimeMs());
    }
    try {
      Authenticator.checkTimestamp(request.getTimestampMs(), clock);
    } catch (RequestFailure e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
    return PageCursor.ofFirstPage(height, request.getTimestampMs());
  }

  /** Thread-safe. */
  OrganizationDirectory getOrganizations(LedgerSnapshot snapshot, long configurationNumber) {
    return directoriesByConfigurationNumber
        .asMap()
        .computeIfAbsent(
            configurationNumber,
            number -> OrganizationDirectories.createDirectory(snapshot.getConfiguration(), number));
  }

  /** Returns the whole answer, which is the same on every peer. For one thread only. */
  ByteString computeAnswer(LedgerSnapshot snapshot, ReportCall call, HeightContext context) {
    ContractDefinition definition = resolveDefinition(snapshot, call);
    var target =
        new InterruptedReports.Target(call, context.height(), ByteString.EMPTY, MAX_ROW_LIMIT);
    ReportProgress progress = interruptedAnswers.getProgress(target);
    var state =
        new HistoricalState(
            snapshot,
            definition,
            null,
            context.height(),
            environment.blocks(),
            initialValues,
            progress);
    var source =
        new PageSource(
            state,
            null,
            PageCursor.ofFirstPage(context.height(), context.blockTimeMs()),
            MAX_ROW_LIMIT);
    source.resumeReduction(progress.reduction);
    ByteString value;
    boolean canContinue = false;
    try {
      value =
          invokeHandler(
              getOrganizations(snapshot, context.configurationNumber()),
              resolveReport(resolveContract(snapshot, definition), call),
              call,
              Invocation.NO_CALLER,
              context.blockTimeMs(),
              state,
              source,
              SecretReader.NONE);
    } catch (IndexNotReadyException e) {
      progress.reduction = source.getReduction();
      canContinue = true;
      throw e;
    } finally {
      interruptedAnswers.endRequest(target, progress, canContinue);
    }
    if (source.getNextCursor() != null) {
      throw new ContractRejection("the answer has more than one page, so it has no proof");
    }
    return value;
  }

  /** Call this after the builder and the last report have ended. */
  @Override
  public void close() {
    indexesByContractId.values().forEach(ContractIndexes::close);
  }

  static void requireHeight(LedgerSnapshot snapshot, long height) {
    if (Long.compareUnsigned(height, snapshot.getHeight()) > 0) {
      throw Status.UNAVAILABLE
          .withDescription(
              "the peer is at height "
                  + snapshot.getHeight()
                  + ", below "
                  + Long.toUnsignedString(height))
          .asRuntimeException();
    }
  }

  private static ByteString invokeHandler(
      OrganizationDirectory organizations,
      Report report,
      ReportCall call,
      Caller caller,
      long timeMs,
      StateReader state,
      ReportSource source,
      SecretReader reader) {
    var function =
        new ContractFunction(
            report.name(),
            report.parameterNames(),
            true,
            context -> report.handler().invoke(context, source));
    var invocation =
        new Invocation(
            caller,
            orderArguments(report, call),
            timeMs,
            new byte[Hash.BYTES],
            organizations,
            MAX_SCAN_ROWS,
            SecretVault.forReading(reader));
    return UnsafeByteOperations.unsafeWrap(
        Simulation.run(function, invocation, state).returnValue());
  }

  private static List<@Nullable String> orderArguments(Report report, ReportCall call) {
    List<@Nullable String> values =
        new ArrayList<>(Collections.nCopies(report.parameterNames().size(), null));
    for (NamedArgument argument : call.getArgumentsList()) {
      int index = report.parameterNames().indexOf(argument.getName());
      if (index < 0) {
        throw createInvalidRequest(
            "%s has no parameter \"%s\"; it has %s"
                .formatted(report.name(), argument.getName(), report.parameterNames()));
      }
      if (values.set(index, argument.getValue()) != null) {
        throw createInvalidRequest("argument " + argument.getName() + " is given twice");
      }
    }
    return values;
  }

  private static ContractDefinition resolveDefinition(LedgerSnapshot snapshot, ReportCall call) {
    ContractDefinition definition = snapshot.getConfiguration().findContract(call.getContract());
    if (definition == null) {
      throw createInvalidRequest(
          "unknown contract \"%s\"; the network has %s"
              .formatted(
                  call.getContract(),
                  snapshot.getConfiguration().getContracts().stream()
                      .map(ContractDefinition::getName)
                      .toList()));
    }
    return definition;
  }

  private Contract resolveContract(LedgerSnapshot snapshot, ContractDefinition definition) {
    return findContract(snapshot.getConfiguration(), definition.getId())
        .orElseThrow(
            () -> createInvalidRequest("contract " + definition.getName() + " has no reports"));
  }

  /**
   * Returns the version in force of a bundled contract, so that peers of two releases attest equal
   * answers. An installed JAR numbers its versions independently, so the rules version decides.
   */
  Optional<Contract> findContract(NetworkConfiguration configuration, int contractId) {
    ContractDefinition definition = configuration.findContract(contractId);
    int version =
        definition == null || configuration.getRulesVersion() < NetworkConfiguration.RULES_VERSION
            ? 0
            : definition.getVersion();
    return findCurrentContract(configuration, contractId)
        .map(contract -> ContractVersions.selectVersion(contract, version));
  }

  /**
   * Returns the bundled contract of which {@code contractId} is any version, an installed one
   * included. Its first definition decides, because a later JAR and a later release can append
   * different functions.
   */
  private Optional<Contract> findCurrentContract(
      NetworkConfiguration configuration, int contractId) {
    return Stream.concat(
            Stream.of(configuration.getGenesis().getConfiguration()),
            configuration.listUpdates().stream()
                .map(signed -> UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration()))
        .flatMap(message -> message.getContractsList().stream())
        .filter(definition -> definition.getId() == contractId)
        .findFirst()
        .flatMap(this::findContractWithSameFunctions);
  }

  /** An upgrade only appends functions, so two versions start with the same ones. */
  private Optional<Contract> findContractWithSameFunctions(ContractDefinition definition) {
    return Optional.ofNullable(contractsByName.get(definition.getName()))
        .filter(
            contract -> {
              List<ContractFunction> functions = contract.getDescriptor().functions();
              return IntStream.range(0, Math.min(functions.size(), definition.getFunctionsCount()))
                  .allMatch(
                      index ->
                          functions
                              .get(index)
                              .name()
                              .equals(definition.getFunctions(index).getName()));
            });
  }

  private static Report resolveReport(Contract contract, ReportCall call) {
    return contract.getReports().stream()
        .filter(report -> report.name().equals(call.getReport()))
        .findFirst()
        .orElseThrow(
            () ->
                createInvalidRequest(
                    "contract %s has no report \"%s\"; it has %s"
                        .formatted(
                            call.getContract(),
                            call.getReport(),
                            contract.getReports().stream().map(Report::name).toList())));
  }

  private static StatusRuntimeException createInvalidRequest(String message) {
    return Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
  }
}

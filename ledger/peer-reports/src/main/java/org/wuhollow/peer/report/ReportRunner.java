package org.wuhollow.peer.report;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.peer.endorse.Authenticator;
import org.wuhollow.peer.endorse.MemberSecrets;
import org.wuhollow.peer.endorse.RequestFailure;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.history.HistoryView;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.NamedArgument;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;

/** Resolves a report's names and height, and runs its handler. Thread-safe. */
final class ReportRunner {
  static final int MAX_ROW_LIMIT = 1_000;

  /** {@link ViewStateReader} bounds a scan by its bytes instead. */
  private static final int MAX_SCAN_ROWS = Integer.MAX_VALUE;

  private static final int MAX_CACHED_DIRECTORY_COUNT = 16;
  private static final int MAX_WAITING_CALL_COUNT = 1_024;
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(5);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

  private final History history;
  private final BlockSource blocks;
  private final ReportCatalog catalog;
  private final Keyring keyring;
  private final InstantSource clock;
  private final Cache<Long, OrganizationDirectory> directoriesByConfigurationNumber =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_DIRECTORY_COUNT).build();

  private final Cache<Long, Configuration> messagesByConfigurationNumber =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_DIRECTORY_COUNT).build();

  /** A retry keeps its first attempt's height, which a history that lags can reach. */
  private final Cache<Long, Long> heightsByCallId =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_WAITING_CALL_COUNT)
          .expireAfterAccess(RETRY_TIMEOUT)
          .build();

  ReportRunner(
      History history,
      BlockSource blocks,
      ReportCatalog catalog,
      Keyring keyring,
      InstantSource clock) {
    this.history = history;
    this.blocks = blocks;
    this.catalog = catalog;
    this.keyring = keyring;
    this.clock = clock;
  }

  ReportResponse runReport(
      LedgerSnapshot snapshot,
      int organizationId,
      Optional<Confinement> confinement,
      ReportRequest request) {
    if (request.getRowLimit() < 1 || request.getRowLimit() > MAX_ROW_LIMIT) {
      throw createInvalidRequest(
          "the row limit is " + request.getRowLimit() + ", but must be from 1 to " + MAX_ROW_LIMIT);
    }
    ReportCall call = request.getCall();
    requireHeight(snapshot, request.getMinHeight());
    NetworkConfiguration configuration = snapshot.getConfiguration();
    ContractDefinition definition = resolveDefinition(configuration, call);
    ContractReports reports = requireReports(catalog.findReports(configuration, definition), call);
    List<@Nullable String> arguments = orderArguments(reports, call);
    PageCursor cursor =
        request.getCursor().isEmpty()
            ? createFirstCursor(snapshot, definition.getId(), request)
            : PageCursor.decode(request.getCursor(), call, identifyCode(definition));
    requireHeight(snapshot, cursor.height());
    try (HistoryView view = history.openView(snapshot, definition.getId(), cursor.height())) {
      long configurationNumber =
          cursor.height() == snapshot.getHeight()
              ? configuration.getNumber()
              : HeightContext.readContext(blocks, cursor.height()).configurationNumber();
      ContractDefinition original =
          getDefinition(configuration, configurationNumber, definition.getId());
      ByteString codeBinding = computeCodeBinding(original, definition);
      if (!request.getCursor().isEmpty()
          && !request.getCursor().equals(cursor.encode(call, codeBinding))) {
        throw PageCursor.createRefusal();
      }
      OrganizationDirectory organizations = getOrganizations(snapshot, configurationNumber);
      // The caller can have joined above the height.
      Organization caller =
          organizations
              .findById(organizationId)
              .orElse(new Organization(organizationId, "", Set.of()));
      var page = new Page(cursor, request.getRowLimit(), false);
      var origins =
          new OriginReader(
              blocks,
              configuration,
              // An argument does not say to which customer it belongs.
              secret ->
                  confinement.isPresent()
                      ? Optional.empty()
                      : keyring
                          .openValue(configuration, secret)
                          .map(opening -> opening.text().toStringUtf8()));
      byte[] value =
          reports.runReport(
              call.getReport(),
              createInvocation(
                  new Caller(caller, "", confinement.map(Confinement::getRoles).orElse(Set.of())),
                  arguments,
                  cursor,
                  organizations,
                  createSecretReader(configuration, configurationNumber, view)),
              new ViewStateReader(view),
              new PageSource(
                  view,
                  original,
                  origins,
                  page,
                  key ->
                      confinement
                          .map(
                              present ->
                                  present.isCustomerAccount(
                                      configuration, StateKeys.create(definition.getId(), key)))
                          .orElse(true)));
      ReportResponse.Builder response =
          ReportResponse.newBuilder()
              .setHeight(cursor.height())
              .setValue(UnsafeByteOperations.unsafeWrap(value));
      page.findNextCursor()
          .ifPresent(next -> response.setNextCursor(next.encode(call, codeBinding)));
      if (request.hasAsOfMs()) {
        response.setAsOfMs(request.getAsOfMs());
      }
      // A period that ends at the report's own time maps the millisecond before, and is not past.
      response.setHasOpenTime(
          request.getCursor().isEmpty()
              && !request.hasHeight()
              && (request.hasAsOfMs()
                  ? cursor.height() >= getCurrentHeight(snapshot, request)
                  : view.hasOpenTimeBefore(cursor.timeMs() - 1)));
      heightsByCallId.invalidate(request.getCallId());
      return response.build();
    }
  }

  /**
   * A cursor is a position in the terms and ranges of the code that made it. That is the code of
   * the cursor's height unless the cursor is bound to a later one. Release 0.4.0 binds none, so its
   * cursors continue until the contract is upgraded.
   */
  private static ByteString computeCodeBinding(
      ContractDefinition original, ContractDefinition current) {
    return original.getCodeHash().equals(current.getCodeHash())
        ? ByteString.EMPTY
        : identifyCode(current);
  }

  /** Is not empty, also for a bundled contract, which has no hash. */
  private static ByteString identifyCode(ContractDefinition definition) {
    return definition.getNameBytes().concat(definition.getCodeHash());
  }

  private Configuration getMessage(NetworkConfiguration configuration, long configurationNumber) {
    return messagesByConfigurationNumber
        .asMap()
        .computeIfAbsent(
            configurationNumber, number -> configuration.rewindTo(number).getMessage());
  }

  /** Returns an empty definition if the contract was added after {@code configurationNumber}. */
  private ContractDefinition getDefinition(
      NetworkConfiguration configuration, long configurationNumber, int contractId) {
    return getMessage(configuration, configurationNumber).getContractsList().stream()
        .filter(definition -> definition.getId() == contractId)
        .findFirst()
        .orElse(ContractDefinition.getDefaultInstance());
  }

  private SecretReader createSecretReader(
      NetworkConfiguration configuration, long configurationNumber, HistoryView view) {
    int rulesVersion = getMessage(configuration, configurationNumber).getRulesVersion();
    if (!RulesFeature.SECRETS.isActiveUnder(rulesVersion)
        || catalog.predatesPayments(
            configuration,
            getDefinition(configuration, configurationNumber, view.getContractId()))) {
      return new PublicBalanceReader(view);
    }
    return MemberSecrets.createReader(
        keyring,
        configuration,
        view.getContractId(),
        stateKey ->
            view.findAccount(StateKeys.getContractKey(stateKey))
                .flatMap(account -> account.findBalance(view.getHeight())));
  }

  /**
   * A report at a given height has the time of that block. A current one has the caller's time, as
   * a query does, since the last block of an idle ledger can be days old.
   */
  private PageCursor createFirstCursor(
      LedgerSnapshot snapshot, int contractId, ReportRequest request) {
    if (request.hasHeight() && request.hasAsOfMs()) {
      throw createInvalidRequest("a report has either a height or a time, not both");
    }
    long height = request.hasHeight() ? request.getHeight() : getCurrentHeight(snapshot, request);
    requireHeight(snapshot, height);
    if (request.hasAsOfMs()) {
      if (request.getAsOfMs() < 0
          || request.getAsOfMs() > clock.millis() + MAX_CLOCK_LEAD.toMillis()) {
        throw createInvalidRequest(
            "the report's time "
                + Instant.ofEpochMilli(request.getAsOfMs())
                + " must be from 1970 to now");
      }
      return PageCursor.ofFirstPage(
          history.findHeight(snapshot, contractId, height, request.getAsOfMs()),
          request.getAsOfMs());
    }
    if (request.hasHeight() || request.getTimestampMs() <= 0) {
      return PageCursor.ofFirstPage(
          height, HeightContext.readContext(blocks, height).blockTimeMs());
    }
    try {
      Authenticator.checkTimestamp(request.getTimestampMs(), clock);
    } catch (RequestFailure e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
    return PageCursor.ofFirstPage(height, request.getTimestampMs());
  }

  private long getCurrentHeight(LedgerSnapshot snapshot, ReportRequest request) {
    return request.getCallId() == 0
        ? snapshot.getHeight()
        : Math.max(
            request.getMinHeight(),
            heightsByCallId
                .asMap()
                .computeIfAbsent(request.getCallId(), _ -> snapshot.getHeight()));
  }

  OrganizationDirectory getOrganizations(LedgerSnapshot snapshot, long configurationNumber) {
    return directoriesByConfigurationNumber
        .asMap()
        .computeIfAbsent(
            configurationNumber,
            number -> OrganizationDirectories.createDirectory(snapshot.getConfiguration(), number));
  }

  /** Returns the whole answer, which is the same on every peer. */
  ByteString computeAnswer(LedgerSnapshot snapshot, ReportCall call, HeightContext context) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    ContractDefinition definition = resolveDefinition(configuration, call);
    ContractReports reports =
        requireReports(catalog.findAttestedReports(configuration, definition), call);
    PageCursor cursor = PageCursor.ofFirstPage(context.height(), context.blockTimeMs());
    Invocation invocation =
        createInvocation(
            Invocation.NO_CALLER,
            orderArguments(reports, call),
            cursor,
            getOrganizations(snapshot, context.configurationNumber()),
            SecretReader.NONE);
    var page = new Page(cursor, MAX_ROW_LIMIT, true);
    try (HistoryView view = history.openView(snapshot, definition.getId(), context.height())) {
      byte[] value =
          reports.runReport(
              call.getReport(),
              invocation,
              new ViewStateReader(view),
              new PageSource(
                  view,
                  getDefinition(configuration, context.configurationNumber(), definition.getId()),
                  new OriginReader(blocks, configuration, _ -> Optional.empty()),
                  page,
                  _ -> true));
      if (page.findNextCursor().isPresent()) {
        throw new ContractRejection("the answer has more than one page, so it has no proof");
      }
      return UnsafeByteOperations.unsafeWrap(value);
    }
  }

  List<ContractReports> listEffectsCheckers(
      NetworkConfiguration configuration, long configurationNumber, int contractId) {
    return catalog.listEffectsCheckers(configuration, configurationNumber, contractId);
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

  static StatusRuntimeException createInvalidRequest(String message) {
    return Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
  }

  private static Invocation createInvocation(
      Caller caller,
      List<@Nullable String> arguments,
      PageCursor cursor,
      OrganizationDirectory organizations,
      SecretReader secrets) {
    return new Invocation(
        caller,
        arguments,
        cursor.timeMs(),
        new byte[Hash.BYTES],
        organizations,
        MAX_SCAN_ROWS,
        SecretVault.forReading(secrets));
  }

  private static List<@Nullable String> orderArguments(ContractReports reports, ReportCall call) {
    Map<String, List<String>> namesByReport = reports.getParameterNamesByReport();
    List<String> parameterNames = namesByReport.get(call.getReport());
    if (parameterNames == null) {
      throw createInvalidRequest(
          "contract %s has no report \"%s\"; it has %s"
              .formatted(call.getContract(), call.getReport(), namesByReport.keySet()));
    }
    List<@Nullable String> values =
        new ArrayList<>(Collections.nCopies(parameterNames.size(), null));
    for (NamedArgument argument : call.getArgumentsList()) {
      int index = parameterNames.indexOf(argument.getName());
      if (index < 0) {
        throw createInvalidRequest(
            "%s has no parameter \"%s\"; it has %s"
                .formatted(call.getReport(), argument.getName(), parameterNames));
      }
      if (values.set(index, argument.getValue()) != null) {
        throw createInvalidRequest("argument " + argument.getName() + " is given twice");
      }
    }
    return values;
  }

  private static ContractDefinition resolveDefinition(
      NetworkConfiguration configuration, ReportCall call) {
    ContractDefinition definition = configuration.findContract(call.getContract());
    if (definition == null) {
      throw createInvalidRequest(
          "unknown contract \"%s\"; the network has %s"
              .formatted(
                  call.getContract(),
                  configuration.getContracts().stream().map(ContractDefinition::getName).toList()));
    }
    return definition;
  }

  private static ContractReports requireReports(
      Optional<ContractReports> reports, ReportCall call) {
    return reports.orElseThrow(
        () -> createInvalidRequest("contract " + call.getContract() + " has no reports"));
  }
}

package org.wuhollow.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.wuhollow.client.ApprovalRequest;
import org.wuhollow.client.Approvals;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.contract.Caller;
import org.wuhollow.core.transaction.OperationResults;
import org.wuhollow.grain.GrainContract;

/**
 * Checks and submits deals. Each has the reference of its rows, so the ledger itself is the only
 * record of an import's progress. Methods block and are thread-safe.
 */
public record DealLedger(LedgerClient client, ClientIdentity identity, Duration timeout) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns the member's pending approval requests, by reference. */
  public Map<String, List<ApprovalRequest>> fetchPendingRequests() {
    try {
      return createCalls().awaitRead(new Approvals(client, identity)::listPendingRequests).stream()
          .collect(Collectors.groupingBy(ApprovalRequest::reference));
    } catch (LedgerException e) {
      // A confined identity takes no part in approvals, and an earlier network has none.
      if (e.getCode() == ErrorCode.REJECTED || e.getCode() == ErrorCode.INVALID_REQUEST) {
        return Map.of();
      }
      throw e;
    }
  }

  /** Returns a check that {@link #compareRow} fills. */
  public FundsCheck createFundsCheck(LedgerReader reader) {
    String customer =
        identity.name().equals(ClientIdentity.ADMIN_NAME)
            ? ""
            : runQuery("identity", "get_identity", Map.of("name", identity.name()))
                .flatMap(
                    record ->
                        Caller.findCustomer(
                            record.path("roles").valueStream().map(JsonNode::asText).toList()))
                .orElse("");
    return new FundsCheck(
        (function, arguments) -> runQuery(GrainContract.NAME, function, arguments),
        () -> fetchCorrespondents(reader),
        client.getOrganizationId(),
        customer);
  }

  /** Applies nothing: it simulates a new deal, and repeats one whose reference is taken. */
  public RowResult compareRow(
      PlannedDeal deal, Map<String, List<ApprovalRequest>> pendingRequests, FundsCheck funds) {
    funds.addDeal(deal);
    if (isSettled(deal)) {
      return repeatRow(deal);
    }
    for (ApprovalRequest request : pendingRequests.getOrDefault(deal.reference(), List.of())) {
      // Its approval would still pay the values that this file has corrected.
      if (!request.parts().equals(createOperation(deal).parts())) {
        return createFailure(
            deal,
            "reference",
            "other values wait for an approval under this reference; run 'wuhollow approval decline %s', and give the row a new reference"
                .formatted(request.id()));
      }
    }
    try {
      var _ = createCalls().awaitRead(() -> client.simulate(createOperation(deal)));
      return new RowResult.Absent();
    } catch (LedgerException e) {
      if (!isRefusal(e)) {
        throw e;
      }
      // The transaction of a killed or concurrent import can have spent the funds since the
      // look-up.
      return isSettled(deal)
          ? repeatRow(deal)
          : createFailure(deal, "", String.valueOf(e.getMessage()));
    }
  }

  public RowResult importRow(PlannedDeal deal) {
    return convertOutcome(deal, submitDeal(deal));
  }

  /** The reference is settled, so no spelling applies anything. An import sends 1 for 1.00. */
  private RowResult repeatRow(PlannedDeal deal) {
    Outcome outcome = submitDeal(deal);
    PlannedDeal padded = DealPlan.padAmounts(deal);
    return convertOutcome(
        deal, isReused(outcome) && !padded.equals(deal) ? submitDeal(padded) : outcome);
  }

  private Outcome submitDeal(PlannedDeal deal) {
    return createCalls().submitOperation(createOperation(deal).withReference(deal.reference()));
  }

  private static boolean isReused(Outcome outcome) {
    return outcome instanceof Outcome.Failed failed && failed.code() == ErrorCode.REFERENCE_REUSED;
  }

  private static RowResult convertOutcome(PlannedDeal deal, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed _ -> new RowResult.Imported();
      case Outcome.AlreadyCommitted _ -> new RowResult.Present();
      case Outcome.Rejected rejected ->
          new RowResult.Failed(
              new RowError(
                  findRowNumber(deal, rejected.message()),
                  "reference",
                  "it was not applied, and needs a new reference: " + rejected.message()));
      case Outcome.Failed failed when isReused(failed) ->
          createFailure(
              deal,
              "reference",
              failed.message()
                  + "; if that is this row in another spelling, delete the row, since a new reference would apply it again");
      case Outcome.Failed failed -> createFailure(deal, "", failed.message());
      case Outcome.Refused refused when refused.findApprovalId().isPresent() ->
          new RowResult.AwaitingApproval(
              deal.rowNumber(), deal.reference(), refused.findApprovalId().orElseThrow());
      case Outcome.Unsettled unsettled ->
          new RowResult.Unresolved(
              new RowError(
                  deal.rowNumber(),
                  "",
                  "not settled under reference " + deal.reference() + ": " + unsettled.message()));
    };
  }

  private List<JsonNode> fetchCorrespondents(LedgerReader reader) {
    ReportQuery query =
        ReportQuery.of(GrainContract.NAME, "correspondents", Map.of())
            .withMinHeight(client.getHeight())
            .withTimeout(timeout);
    List<JsonNode> rows = new ArrayList<>();
    ReportPage page;
    do {
      page = reader.runReport(query);
      parseJson(page.json()).path("rows").forEach(rows::add);
      query = query.withCursor(page.nextCursor());
    } while (!page.isLast());
    return rows;
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<JsonNode> runQuery(
      String contract, String function, Map<String, String> arguments) {
    Query query = Query.of(identity, contract, function, arguments).withTimeout(timeout);
    try {
      return Optional.of(
          parseJson(createCalls().awaitRead(() -> client.evaluate(query)).getText()));
    } catch (LedgerException e) {
      if (!isRefusal(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static boolean isRefusal(LedgerException failure) {
    return failure.getCode() == ErrorCode.REJECTED
        || failure.getCode() == ErrorCode.INVALID_REQUEST
        || failure.getCode() == ErrorCode.NOT_PERMITTED;
  }

  private boolean isSettled(PlannedDeal deal) {
    return createCalls()
        .awaitRead(() -> client.findOutcome(identity, deal.reference()))
        .isPresent();
  }

  private RetryingCalls createCalls() {
    return new RetryingCalls(client, timeout);
  }

  private Operation createOperation(PlannedDeal deal) {
    List<Operation> operations =
        deal.calls().stream()
            .map(
                call ->
                    Operation.of(identity, GrainContract.NAME, call.function(), call.arguments()))
            .toList();
    return (operations.size() == 1 ? operations.getFirst() : Operation.ofAll(operations))
        .withTimeout(timeout);
  }

  private static RowResult createFailure(PlannedDeal deal, String column, String message) {
    return new RowResult.Failed(new RowError(findRowNumber(deal, message), column, message));
  }

  /** Returns the row of the operation that {@code message} names, or else the first. */
  private static long findRowNumber(PlannedDeal deal, String message) {
    int index = OperationResults.findOperationIndex(message).orElse(0);
    return deal.calls().get(Math.min(index, deal.calls().size() - 1)).rowNumber();
  }
}

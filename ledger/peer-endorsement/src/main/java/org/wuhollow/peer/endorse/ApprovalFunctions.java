package org.wuhollow.peer.endorse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.PreviewDigest;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * The identity contract's functions for approvals. They need the member's keys and its reference
 * index, so only its own peers run them. A request's record never holds the decision: whichever
 * transaction takes the request's reference is that decision.
 */
final class ApprovalFunctions {
  private static final String PENDING = "pending";
  private static final int MAX_PAGE_ROWS = 100;

  /** Decided requests stay in the queue until their expiry, and each costs a look-up. */
  private static final int MAX_SCANNED_ROWS = 500;

  private final ApprovalRequests requests;
  private final ReferenceChecker references;

  private ApprovalFunctions(ApprovalRequests requests, ReferenceChecker references) {
    this.requests = requests;
    this.references = references;
  }

  /** Returns null unless {@code proposal} is of this member and calls {@code request_approval}. */
  static @Nullable ContractFunction findTransaction(Proposal proposal, ApprovalRequests requests) {
    FunctionDefinition function = findDefinition(proposal, requests);
    return function != null && function.getName().equals("request_approval")
        ? bindFunction(function, context -> storeRequest(context, requests))
        : null;
  }

  /** Returns null unless {@code query} is of this member and asks for approval requests. */
  static @Nullable ContractFunction findQuery(
      Proposal query, ApprovalRequests requests, ReferenceChecker references) {
    FunctionDefinition function = findDefinition(query, requests);
    if (function == null) {
      return null;
    }
    var functions = new ApprovalFunctions(requests, references);
    return switch (function.getName()) {
      case "get_approval" -> bindFunction(function, functions::getApproval);
      case "list_approvals" -> bindFunction(function, functions::listApprovals);
      default -> null;
    };
  }

  private static @Nullable FunctionDefinition findDefinition(
      Proposal proposal, ApprovalRequests requests) {
    return proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
            && proposal.organizationId() == requests.getMemberId()
        ? new FunctionCall(proposal.contractId(), proposal.functionId(), 0, List.of(), false)
            .findDefinition(requests.snapshot().getConfiguration())
        : null;
  }

  private static ContractFunction bindFunction(
      FunctionDefinition function, ContractFunction.Handler handler) {
    return new ContractFunction(
        function.getName(),
        function.getParameterNamesList(),
        function.getIsQuery(),
        context -> {
          if (context.getCaller().findCustomer().isPresent()) {
            throw new ContractRejection("a confined identity takes no part in approvals");
          }
          handler.invoke(context);
        });
  }

  private static void storeRequest(ContractContext context, ApprovalRequests requests) {
    byte[] encrypted;
    try {
      encrypted = Base64.getDecoder().decode(context.getArguments().getText("request"));
    } catch (IllegalArgumentException e) {
      throw new ContractRejection("argument request is not base64");
    }
    ApprovalRequests.Identified identified =
        requests
            .decryptRequest(encrypted)
            .filter(
                found ->
                    found.request().proposal().identity().equals(context.getCaller().identity()))
            .orElseThrow(
                () ->
                    new ContractRejection(
                        "argument request was not issued to this identity by a peer of its member"));
    String key = requests.buildKey(identified.id());
    long timeMs = context.getTimestampMs();
    if (identified.request().isExpiredAt(timeMs)) {
      throw new ContractRejection("the request has expired; submit its operation again");
    }
    boolean isStored =
        context
            .get(key)
            .flatMap(entry -> requests.decryptRequest(entry.value()))
            .filter(stored -> !stored.request().isReplacedBy(identified.request(), timeMs))
            .isPresent();
    var reference = new RequestedReferences(requests, identified.request(), timeMs);
    if (!isStored || reference.isReplaced(identified.id())) {
      byte[] queueValue = reference.addRequest(context, identified.id());
      context.put(key, encrypted);
      context.put(
          requests.buildQueueKey(identified.request().expiryMs()) + identified.id(), queueValue);
    }
  }

  private void getApproval(ContractContext context) {
    String id = context.getArguments().getText("id");
    ApprovalRequest request =
        requests
            .findRequest(id)
            .orElseThrow(() -> new ContractRejection("approval request " + id + " does not exist"));
    context.setReturnValue(
        describeRequest(id, request, context.getTimestampMs()).toString().getBytes(UTF_8));
  }

  /** Lists the pending requests, oldest first. A page can be empty and still have a successor. */
  private void listApprovals(ContractContext context) {
    Arguments arguments = context.getArguments();
    long limit =
        arguments.isPresent("limit") ? arguments.getLong("limit", 1, MAX_PAGE_ROWS) : MAX_PAGE_ROWS;
    String prefix = requests.buildQueuePrefix();
    String start =
        arguments.findText("after").orElse(ApprovalRequests.formatTime(context.getTimestampMs()));
    // '!' sorts below and '~' above every character of a queue key.
    List<StateEntry> rows = context.scan(prefix + start + "!", prefix + "~", MAX_SCANNED_ROWS);
    ObjectNode page = JsonNodeFactory.instance.objectNode();
    long height = requests.snapshot().getHeight();
    ArrayNode approvals = page.putArray("approvals");
    for (int index = 0; index < rows.size(); index++) {
      String position = rows.get(index).key().substring(prefix.length());
      String id = position.substring(position.indexOf('-') + 1);
      requests
          .findRequest(id)
          // A renewed request has a later row too.
          .filter(request -> position.startsWith(ApprovalRequests.formatTime(request.expiryMs())))
          .filter(request -> !references.isKnownAsTaken(request.proposal(), height))
          .map(request -> describeRequest(id, request, context.getTimestampMs()))
          .filter(json -> json.path("status").asText().equals(PENDING))
          .ifPresent(approvals::add);
      if (index + 1 == MAX_SCANNED_ROWS || (approvals.size() == limit && index + 1 < rows.size())) {
        page.put("next_after", position);
        break;
      }
    }
    context.setReturnValue(page.toString().getBytes(UTF_8));
  }

  private ObjectNode describeRequest(String id, ApprovalRequest request, long timeMs) {
    Proposal proposal = request.proposal();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", id)
            .put("requester", proposal.identity())
            .put("reference", proposal.reference().toStringUtf8())
            .put("amount", request.amount().toPlainString())
            .put("expires", Instant.ofEpochMilli(request.expiryMs()).toString())
            .put("is_atomic", ProposalCalls.isAtomic(proposal));
    Optional<Failure> holder = findHolder(proposal);
    if (holder.isPresent()) {
      putDecision(json, holder.get());
    } else if (requests.hasRequesterChanged(request)) {
      json.put("status", "void");
    } else if (request.isExpiredAt(timeMs)) {
      json.put("status", "expired");
    } else {
      json.put(
          "status",
          new RequestedReferences(requests, request, timeMs).isReplaced(id) ? "void" : PENDING);
    }
    putCalls(json.putArray("calls"), proposal);
    return json;
  }

  private Optional<Failure> findHolder(Proposal proposal) {
    Failure failure = references.checkReference(proposal, requests.snapshot().getHeight());
    if (failure != null && !failure.hasReferenceHolder()) {
      throw new RequestFailure(failure);
    }
    return Optional.ofNullable(failure);
  }

  private static void putDecision(ObjectNode json, Failure holder) {
    String status =
        switch (holder.getReferenceHolder().getFlag()) {
          case VALID -> "approved";
          case REFERENCE_CANCELLED -> "declined";
          default -> "rejected";
        };
    json.put("status", holder.getIsOtherRequest() ? "superseded" : status)
        .put(
            "transaction_id",
            HexFormat.of().formatHex(holder.getReferenceHolder().getTransactionId().toByteArray()));
    if (!holder.getHolderProposal().isEmpty()) {
      json.put("decided_by", Proposal.decode(holder.getHolderProposal()).identity());
    }
  }

  private void putCalls(ArrayNode calls, Proposal proposal) {
    for (PreviewDigest.Call call : requests.listNamedCalls(proposal)) {
      ObjectNode arguments =
          calls
              .addObject()
              .put("contract", call.contract())
              .put("function", call.function())
              .put("is_permit", call.isPermit())
              .putObject("arguments");
      call.arguments().forEach(arguments::put);
    }
  }
}

package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.ApprovalNotice;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.IdentityLimits;
import org.wuhollow.core.transaction.PreviewDigest;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.SignedProposal;

/**
 * Enforces an identity's limits on one proposal, at a peer of its own member. Every transaction
 * needs that member's endorsement, and validators invalidate it if the identity's record has
 * changed since. A refusal is never recorded, because other members would see that record.
 *
 * <p>An approver submits the requested operation itself, under the request's reference. Its own
 * roles and limits therefore apply, and the reference admits one outcome. Methods throw {@link
 * RequestFailure} or {@link MissingKeyException}.
 */
final class LimitCheck {
  /** Spans a weekend. */
  static final Duration REQUEST_LIFETIME = Duration.ofDays(3);

  private final ApprovalRequests requests;
  private final SignedProposal signed;
  private final Proposal proposal;
  private final Credential creator;
  private final IdentityLimits limits;
  private final Optional<ApprovalRequest> approvedRequest;

  /** {@code proposal} has the plain text of its secret arguments. */
  LimitCheck(
      ApprovalRequests requests, SignedProposal signed, Proposal proposal, Credential creator) {
    this.requests = requests;
    this.signed = signed;
    this.proposal = proposal;
    this.creator = creator;
    limits = decryptLimits();
    approvedRequest =
        signed.getApprovalId().isEmpty() ? Optional.empty() : Optional.of(loadApprovedRequest());
  }

  static boolean isNeeded(SignedProposal signed, Credential creator) {
    return !creator.encryptedLimits().isEmpty() || !signed.getApprovalId().isEmpty();
  }

  /**
   * Refuses an enrollment with malformed limits, which the contract cannot read, or with a
   * confinement that not all peers enforce.
   */
  static void checkEnrollment(Proposal plainProposal, NetworkConfiguration configuration) {
    FunctionCall call = plainProposal.listCalls().getFirst();
    FunctionDefinition function = call.findDefinition(configuration);
    Map<String, String> arguments = function == null ? Map.of() : call.getNamedArguments(function);
    List<String> roles =
        Arrays.stream(arguments.getOrDefault("roles", "").split(",", -1))
            .map(String::strip)
            .toList();
    boolean isConfined = Caller.findCustomer(roles).isPresent();
    if (isConfined && !configuration.hasFeature(RulesFeature.IDENTITY_LIMITS)) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          "roles names a customer, but under rules_version 3 a peer can be one that confines no identity");
    }
    String text = arguments.get("limits");
    if (text == null) {
      return;
    }
    try {
      IdentityLimits enrolled = IdentityLimits.parseText(text);
      enrolled.checkFunctions(configuration);
      if (enrolled.approvalAbove() != null && isConfined) {
        // Its calls leave the customer implicit, so an approver would act on other assets.
        throw new IllegalArgumentException(
            "an identity that is confined to a customer cannot have approval_above");
      }
    } catch (IllegalArgumentException e) {
      throw new RequestFailure(Failure.Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  /** Checks a function that is about to run: an operation, or one that a contract calls. */
  void checkFunction(FunctionTarget target) {
    if (!target.isQuery()
        && target.contractId() != StateKeys.IDENTITY_CONTRACT_ID
        && !limits.allowsFunction(target.contractName(), target.functionName())) {
      throw refuseProposal(describeCreator() + " may not call " + target.getQualifiedName());
    }
  }

  /** An approver's rejection must leave the request pending, since it may only lack a role. */
  void checkRejection(RequestFailure rejection) {
    if (approvedRequest.isPresent()) {
      throw refuseProposal(
          "the request stays pending, because the contract rejects it for %s: %s"
              .formatted(describeCreator(), rejection.getFailure().getMessage()));
    }
  }

  /**
   * Checks the effects and the sum over all calls of the transaction, after they have succeeded.
   */
  void checkResult(
      TransactionResult result, TransactionVaults vaults, List<Integer> secretArgumentIndexes) {
    BigDecimal amountLimit = limits.amountLimit();
    BigDecimal approvalAbove = limits.approvalAbove();
    if (amountLimit == null && approvalAbove == null && approvedRequest.isEmpty()) {
      return;
    }
    BigDecimal amount =
        vaults
            .computeAmount()
            .orElseThrow(() -> refuseProposal("the transaction commits an unreadable amount"));
    if (amountLimit != null && amount.compareTo(amountLimit) > 0) {
      throw refuseProposal(describeExcess(amount, "amount_limit", amountLimit));
    }
    if (approvedRequest.isPresent()) {
      checkEffects(approvedRequest.get().previewDigest(), result);
      BigDecimal requested = approvedRequest.get().amount();
      if (amount.compareTo(requested) > 0) {
        throw refuseProposal(
            "the amount has risen from %s to %s since the request"
                .formatted(requested.toPlainString(), amount.toPlainString()));
      }
    } else if (approvalAbove != null
        && amount.compareTo(approvalAbove) > 0
        && !signed.getIsSimulation()) {
      checkEffects(signed.getPreviewDigest(), result);
      String reason = describeExcess(amount, "approval_above", approvalAbove);
      throw new RequestFailure(
          Failure.newBuilder()
              .setCode(Failure.Code.APPROVAL_REQUIRED)
              .setMessage(createNotice(amount, reason, secretArgumentIndexes).formatMessage())
              .setBindsPreview(!signed.getPreviewDigest().isEmpty())
              .build());
    }
  }

  /** The client checks the results that it gets, but sees none of a request or its approval. */
  private void checkEffects(String previewDigest, TransactionResult result) {
    if (!previewDigest.isEmpty()
        && !new PreviewDigest(requests.listNamedCalls(proposal))
            .matchesDigest(
                previewDigest, result, requests.snapshot().getConfiguration().getNumber())) {
      throw new RequestFailure(
          Failure.Code.EFFECTS_CHANGED,
          "the operation would no longer have the effects of its requester's preview; the requester must preview and submit it again");
    }
  }

  private ApprovalNotice createNotice(
      BigDecimal amount, String reason, List<Integer> secretArgumentIndexes) {
    ByteString reference =
        proposal.hasReference()
            ? proposal.reference()
            : ByteString.copyFromUtf8(UUID.randomUUID().toString());
    var request =
        new ApprovalRequest(
            new Proposal(
                proposal.organizationId(),
                proposal.identity(),
                proposal.contractId(),
                proposal.functionId(),
                proposal.arguments(),
                reference,
                0,
                0,
                0),
            creator.identityVersion(),
            amount,
            proposal.timestampMs() + REQUEST_LIFETIME.toMillis(),
            signed.getPreviewDigest());
    var requested = new RequestedReferences(requests, request, proposal.timestampMs());
    for (String id : requests.listIds(request)) {
      if (requests
              .findRequest(id)
              .filter(found -> !found.isReplacedBy(request, proposal.timestampMs()))
              .isPresent()
          && !requested.isReplaced(id)) {
        return new ApprovalNotice(id, reason, "");
      }
    }
    requested
        .describeRival()
        .ifPresent(
            message -> {
              throw new RequestFailure(Failure.Code.REFERENCE_REQUESTED, message);
            });
    ByteString encrypted = requests.encryptRequest(request, secretArgumentIndexes);
    return new ApprovalNotice(
        requests.computeId(request),
        reason,
        Base64.getEncoder().encodeToString(encrypted.toByteArray()));
  }

  private ApprovalRequest loadApprovedRequest() {
    if (creator.findCustomer().isPresent()) {
      throw refuseProposal("a confined identity takes no part in approvals");
    }
    ApprovalRequest request =
        requests
            .findRequest(signed.getApprovalId())
            .orElseThrow(() -> refuseProposal("approval_id names no request"));
    Proposal requested = request.proposal();
    if (!requested.reference().equals(proposal.reference())
        || !requested.computeRequestHash().equals(proposal.computeRequestHash())) {
      throw refuseProposal("the request has another reference, function or argument");
    }
    if (requested.identity().equals(proposal.identity())) {
      throw refuseProposal(describeCreator() + " cannot approve its own request");
    }
    if (request.isExpiredAt(proposal.timestampMs())) {
      throw refuseProposal("the request expired at " + Instant.ofEpochMilli(request.expiryMs()));
    }
    if (requests.hasRequesterChanged(request)) {
      throw refuseProposal(
          "the request is void: identity " + requested.identity() + " was revoked or changed");
    }
    if (new RequestedReferences(requests, request, proposal.timestampMs())
        .isReplaced(signed.getApprovalId())) {
      throw refuseProposal("the request is void: a later one has replaced it");
    }
    return request;
  }

  private IdentityLimits decryptLimits() {
    if (creator.encryptedLimits().isEmpty()) {
      return IdentityLimits.NONE;
    }
    NetworkConfiguration configuration = requests.snapshot().getConfiguration();
    String message = describeCreator() + " has unreadable limits; enroll it again";
    String text =
        MemberSecrets.tryDecode(creator.encryptedLimits().toByteArray())
            .flatMap(value -> requests.keyring().openValue(configuration, value))
            .orElseThrow(() -> refuseProposal(message))
            .text()
            .toStringUtf8();
    try {
      return IdentityLimits.parseText(text);
    } catch (IllegalArgumentException e) {
      throw refuseProposal(message);
    }
  }

  private String describeExcess(BigDecimal amount, String name, BigDecimal limit) {
    return "the amount %s exceeds %s %s of %s"
        .formatted(amount.toPlainString(), name, limit.toPlainString(), describeCreator());
  }

  private String describeCreator() {
    return "identity " + proposal.identity();
  }

  private static RequestFailure refuseProposal(String message) {
    return new RequestFailure(Failure.Code.NOT_PERMITTED, message);
  }
}

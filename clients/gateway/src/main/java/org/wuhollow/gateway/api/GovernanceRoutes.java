package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.Revocations;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.governance.ConfigurationDraft;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.governance.UpdateSubmitter;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.OrganizationDirectory;

/** Drafts, shows, approves and submits proposals. The caller keeps them between the steps. */
final class GovernanceRoutes {
  private static final Set<String> DRAFT_FIELDS =
      Set.of("change", "organization", "allow_transactions");

  private interface Step {
    ObjectNode run() throws IOException, InterruptedException;
  }

  private final LedgerClient client;
  private final Member member;
  private final Consumer<Caller> accessChecker;

  /** Each step verifies the signatures of all earlier updates. */
  private final ConcurrencyLimit stepLimit =
      new ConcurrencyLimit("governance requests", 4, Duration.ofSeconds(10));

  GovernanceRoutes(
      OrganizationDirectory organization, LedgerClient client, Consumer<Caller> accessChecker) {
    this.accessChecker = accessChecker;
    this.client = client;
    member = Member.of(organization);
  }

  ObjectNode getGovernance(Request request, Caller caller) {
    Parameters.parse(request);
    NetworkConfiguration current = client.refreshConfiguration().join();
    ObjectNode json =
        Json.createObject()
            .put("configuration_number", Long.toString(current.getNumber()))
            .put(
                "governance_policy",
                PolicyText.format(
                    current.getMessage().getGovernancePolicy(), current.getOrganizations()));
    ArrayNode members = json.putArray("members");
    current.getOrganizations().forEach(item -> members.add(describeMember(current, item)));
    return json;
  }

  ObjectNode draftProposal(byte[] body, Caller caller) {
    Map<String, String> fields = RequestBodies.parseArguments(body);
    return runStep(
        caller,
        () -> {
          NetworkConfiguration current = client.refreshConfiguration().join();
          var draft = new ConfigurationDraft(current.getMessage());
          applyChange(draft, fields);
          return ProposalDocuments.describeProposal(
              UpdateProposal.create(current, draft.build()), current);
        });
  }

  ObjectNode reviewProposal(byte[] body, Caller caller) {
    return runStep(caller, () -> describeProposal(parseProposal(body)));
  }

  ObjectNode approveProposal(byte[] body, Caller caller) {
    if (!caller.mayApprove()) {
      throw new Problem(
          ProblemCode.FORBIDDEN,
          "the token cannot approve proposals; run 'wuhollow config sign', or use a token from"
              + " 'wuhollow token create admin --governance'");
    }
    return runStep(
        caller,
        () -> {
          UpdateProposal proposal = parseProposal(body);
          confirmTokenInLedger(client, caller);
          NetworkConfiguration current = client.refreshConfiguration().join();
          SigningKey key = caller.identity().selectSigningKey(current, client.getOrganizationId());
          return ProposalDocuments.describeProposal(
              proposal.approve(member.getName(), key), current);
        });
  }

  ObjectNode submitProposal(byte[] body, Caller caller) {
    ContractCalls.checkWritable(caller);
    return runStep(
        caller,
        () -> {
          UpdateProposal proposal = parseProposal(body);
          long height = new UpdateSubmitter(member, client).submitProposal(proposal).height();
          return Json.createObject()
              .put("configuration_number", Long.toString(proposal.getNext().getNumber()))
              .put("height", Long.toString(height));
        });
  }

  /**
   * No validator can refuse the admin key's signature, and a peer that is cut off can have missed
   * the token's revocation. An ordered cancellation of an unused reference raises the client's
   * height to the present, so the look-up after it sees every earlier revocation.
   */
  static void confirmTokenInLedger(LedgerClient client, Caller caller) {
    AttemptListener token =
        new AttemptListener() {
          @Override
          public String getTokenId() {
            return caller.tokenId();
          }
        };
    switch (client
        .cancel(caller.identity(), UUID.randomUUID().toString(), Operation.DEFAULT_TIMEOUT, token)
        .join()) {
      case Outcome.Settled _ -> {}
      case Outcome.Failed failed ->
          throw new Problem(ProblemCode.fromErrorCode(failed.code()), failed.message());
      case Outcome.Unsettled unsettled ->
          throw new Problem(
              ProblemCode.UNAVAILABLE,
              "the ledger has not confirmed that the token is valid; repeat the request, or run 'wuhollow config sign'. Cause: "
                  + unsettled.message());
    }
    String revocationReference = Revocations.formatReference(caller.tokenId());
    if (client.findOutcome(caller.identity(), revocationReference).join().isPresent()) {
      throw new Problem(ProblemCode.UNAUTHENTICATED, "the token is revoked");
    }
  }

  private void applyChange(ConfigurationDraft draft, Map<String, String> fields) {
    if (!DRAFT_FIELDS.containsAll(fields.keySet())) {
      throw Problem.ofInvalidRequest(
          "the body can have only the fields change, organization and allow_transactions");
    }
    String change = fields.getOrDefault("change", "");
    String name = fields.getOrDefault("organization", "");
    String allowTransactions = fields.getOrDefault("allow_transactions", "false");
    boolean mayTransact = allowTransactions.equals("true") && change.equals("suspend");
    if (!mayTransact && !allowTransactions.equals("false")) {
      throw Problem.ofInvalidRequest(
          "allow_transactions is '"
              + allowTransactions
              + "', but must be false, or true with suspend");
    }
    switch (change) {
      case "suspend" -> draft.suspendOrganization(name, mayTransact);
      case "reinstate" -> draft.endSuspension(name);
      case "remove-organization" -> draft.removeOrganization(name);
      case "successor" -> draft.setSuccessor(member.getName(), fields.get("organization"));
      default ->
          throw Problem.ofInvalidRequest(
              "change is '"
                  + change
                  + "', but must be suspend, reinstate, remove-organization or successor");
    }
  }

  private UpdateProposal parseProposal(byte[] body) {
    return ProposalDocuments.parseProposal(body, client.getConfiguration().getNetworkId());
  }

  private ObjectNode describeProposal(UpdateProposal proposal) {
    return ProposalDocuments.describeProposal(proposal, client.refreshConfiguration().join());
  }

  private ObjectNode runStep(Caller caller, Step step) {
    stepLimit.acquirePermit();
    try {
      accessChecker.accept(caller);
      ObjectNode result = step.run();
      // An approval takes effect when its signature leaves the gateway.
      accessChecker.accept(caller);
      return result;
    } catch (IllegalArgumentException | ConfigurationException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new Problem(ProblemCode.UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Problem(ProblemCode.UNAVAILABLE, "the request timed out");
    } finally {
      stepLimit.releasePermit();
    }
  }

  static void putSuspension(ObjectNode json, NetworkConfiguration current, int memberId) {
    json.put("suspended", false).put("may_transact", true);
    current.getMessage().getSuspensionsList().stream()
        .filter(entry -> entry.getOrganizationId() == memberId)
        .forEach(entry -> json.put("suspended", true).put("may_transact", entry.getMayTransact()));
  }

  private static ObjectNode describeMember(NetworkConfiguration current, Organization member) {
    ObjectNode json = Json.createObject().put("name", member.getName());
    putSuspension(json, current, member.getId());
    member.getRolesList().forEach(json.putArray("roles")::add);
    Organization successor = current.findOrganization(member.getSuccessorId());
    return successor == null ? json : json.put("successor", successor.getName());
  }
}

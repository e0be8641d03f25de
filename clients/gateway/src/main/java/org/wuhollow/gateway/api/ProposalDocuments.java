package org.wuhollow.gateway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.transport.ApprovalFiles;

/** Proposals as JSON. They hold the files of {@code wuhollow config}, in base64. */
final class ProposalDocuments {
  @SuppressWarnings("ArrayRecordComponent")
  private record Contents(byte[] proposal, List<byte[]> approvals) {}

  private ProposalDocuments() {}

  static UpdateProposal parseProposal(byte[] body, Hash networkId) {
    Contents contents = RequestBodies.parseBody(body, ProposalDocuments::readContents);
    try {
      UpdateProposal proposal = UpdateProposal.decode(contents.proposal(), "the file");
      if (!proposal.base().getNetworkId().equals(networkId)) {
        throw Problem.ofInvalidRequest(
            "the proposal is of network %s, not of %s"
                .formatted(proposal.base().getNetworkId(), networkId));
      }
      for (byte[] approval : contents.approvals()) {
        proposal =
            proposal.addApproval(ApprovalFiles.decodeApproval(approval, "a file in approvals"));
      }
      return proposal;
    } catch (IOException | UnsupportedVersionException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    }
  }

  static ObjectNode describeProposal(UpdateProposal proposal, NetworkConfiguration current) {
    ObjectNode json =
        Json.createObject()
            .put("proposal_hash", proposal.getHash().toHex())
            .put("configuration_number", Long.toString(proposal.getNext().getNumber()))
            .put("governance_policy", proposal.formatGovernancePolicy());
    proposal.formatDifference().forEach(json.putArray("difference")::add);
    proposal.listRequiredNames().forEach(json.putArray("required")::add);
    proposal.listSignerNames().forEach(json.putArray("signed")::add);
    if (current.getNumber() > proposal.base().getNumber()) {
      json.put("state", proposal.isAppliedIn(current) ? "applied" : "stale");
    } else {
      Optional<String> refusal = proposal.findRefusal();
      json.put("state", refusal.isEmpty() ? "approved" : "pending");
      refusal.ifPresent(reason -> json.put("detail", reason));
    }
    ArrayNode approvals = json.put("proposal", proposal.encode()).putArray("approvals");
    proposal.approvals().forEach(item -> approvals.add(ApprovalFiles.encodeApproval(item)));
    return json;
  }

  private static Contents readContents(JsonParser parser) throws IOException {
    byte[] proposal = null;
    List<byte[]> approvals = new ArrayList<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (name.equals("proposal") && proposal == null) {
        proposal = parser.getBinaryValue();
      } else if (name.equals("approvals") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          approvals.add(parser.getBinaryValue());
        }
      } else {
        throw createShapeProblem();
      }
    }
    if (proposal == null) {
      throw createShapeProblem();
    }
    return new Contents(proposal, approvals);
  }

  private static Problem createShapeProblem() {
    return Problem.ofInvalidRequest(
        "the body must be an object with the string proposal, and optionally the array approvals");
  }
}

package org.wuhollow.gateway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.UnsafeByteOperations;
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
import org.wuhollow.protocol.ConfigurationProposal;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.BoundedMarshaller;

/** Proposals as JSON. They hold the files of {@code wuhollow config}, in base64. */
final class ProposalDocuments {
  @SuppressWarnings("ArrayRecordComponent")
  private record Contents(byte[] proposal, List<byte[]> approvals) {}

  /** A configuration of a thousand nodes has under a tenth of this. */
  private static final int MAX_FIELD_COUNT = 1 << 17;

  private ProposalDocuments() {}

  static UpdateProposal parseProposal(byte[] body, Hash networkId) {
    Contents contents = RequestBodies.parseBody(body, ProposalDocuments::readContents);
    try {
      checkDecodedSize(contents.proposal());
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
      proposal.countMissingApprovals().ifPresent(count -> json.put("missing_count", count));
    }
    ArrayNode approvals = json.put("proposal", proposal.encode()).putArray("approvals");
    proposal.approvals().forEach(item -> approvals.add(ApprovalFiles.encodeApproval(item)));
    return json;
  }

  /** A field of two bytes can decode to an object of fifty. */
  private static void checkDecodedSize(byte[] bytes) {
    try {
      checkMessage(UnsafeByteOperations.unsafeWrap(bytes), ConfigurationProposal.getDescriptor());
      ConfigurationProposal proposal = ConfigurationProposal.parseFrom(bytes);
      checkMessage(proposal.getGenesis(), Genesis.getDescriptor());
      checkMessage(proposal.getUpdate(), ConfigurationUpdate.getDescriptor());
      for (SignedConfigurationUpdate earlier : proposal.getEarlierUpdatesList()) {
        checkMessage(earlier.getUpdate(), ConfigurationUpdate.getDescriptor());
      }
    } catch (IOException e) {
      throw Problem.ofInvalidRequest("the file is not a proposal: " + e.getMessage());
    }
  }

  private static void checkMessage(ByteString message, Descriptor type) throws IOException {
    checkFieldCount(BoundedMarshaller.countFields(message, type));
  }

  private static void checkFieldCount(long fieldCount) {
    if (fieldCount > MAX_FIELD_COUNT) {
      throw Problem.ofInvalidRequest(
          "a part of the proposal has over " + MAX_FIELD_COUNT + " fields");
    }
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
          checkFieldCount(approvals.size());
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

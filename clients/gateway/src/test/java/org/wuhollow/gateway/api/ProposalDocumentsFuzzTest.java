package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.transport.ApprovalFiles;

class ProposalDocumentsFuzzTest {
  private final ByteMutator mutator = new ByteMutator(new Random(1));
  private NetworkConfiguration genesis;
  private UpdateProposal proposal;
  private ObjectNode document;

  @BeforeEach
  void createDocument(@TempDir Path directory) throws IOException {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrderingPlugin("raft")
                .setOrdererCount(1)
                .setOrganizationCount(2));
    genesis = cluster.loadGenesisConfiguration();
    Configuration.Builder next = genesis.getMessage().toBuilder();
    next.getOrganizationsBuilder(0).setSuccessorId(2);
    String name = genesis.getOrganizationName(1);
    proposal =
        UpdateProposal.create(genesis, next.build())
            .approve(name, cluster.loadOrganization(name).loadAdminKey());
    document =
        ProposalDocuments.describeProposal(proposal, genesis).retain("proposal", "approvals");
  }

  @Test
  void mutatedDocumentIsDescribedOrRefused() throws Exception {
    assertDescribedOrRefused(ByteString.copyFromUtf8(document.toString()), this::describeDocument);
  }

  @Test
  void mutatedApprovalIsRefusedOrUnchanged() throws Exception {
    assertDescribedOrRefused(
        ByteString.copyFrom(ApprovalFiles.encodeApproval(proposal.approvals().getFirst())),
        bytes -> {
          document.putArray("approvals").add(bytes.toByteArray());
          assertThat(describeDocument(ByteString.copyFromUtf8(document.toString())).get("signed"))
              .map(JsonNode::asText)
              .isEqualTo(proposal.listSignerNames());
        });
  }

  @Test
  void mutatedUpdateIsRefusedOrShowsAnotherDifference() throws Exception {
    document.remove("approvals");
    assertDescribedOrRefused(
        proposal.updateBytes(),
        bytes -> {
          var mutated = new UpdateProposal(genesis, bytes, List.of());
          document.put("proposal", mutated.encode());
          JsonNode difference =
              describeDocument(ByteString.copyFromUtf8(document.toString())).get("difference");
          if (!mutated.getNext().equals(proposal.getNext())) {
            assertThat(difference)
                .map(JsonNode::asText)
                .as("%s", mutated.getNext())
                .isNotEqualTo(proposal.formatDifference());
          }
        });
  }

  @Test
  void proposalOfALaterRulesVersionIsAnInvalidRequest() {
    Configuration next = proposal.getNext().toBuilder().setRulesVersion(66).build();
    ByteString update = UpdateRules.createUpdate(genesis, next).toByteString();
    document.put("proposal", new UpdateProposal(genesis, update, List.of()).encode());

    assertThatThrownBy(() -> describeDocument(ByteString.copyFromUtf8(document.toString())))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("is 66");
  }

  private ObjectNode describeDocument(ByteString body) {
    return ProposalDocuments.describeProposal(
        ProposalDocuments.parseProposal(body.toByteArray(), genesis.getNetworkId()), genesis);
  }

  /** The listed exceptions are those that {@link GovernanceRoutes} answers with status 400. */
  private void assertDescribedOrRefused(ByteString valid, ByteMutator.Target target)
      throws Exception {
    target.acceptBytes(valid);
    assertThat(
            mutator.countRefusals(
                valid,
                300,
                target,
                Problem.class,
                IllegalArgumentException.class,
                ConfigurationException.class))
        .isPositive();
  }
}

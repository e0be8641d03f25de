package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationProposal;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.Organization;

class ProposalSizeTest {
  @Test
  void proposalOfEmptyFieldsIsRefusedBeforeItIsDecoded() {
    Configuration configuration =
        Configuration.newBuilder()
            .addAllOrganizations(Collections.nCopies(200_000, Organization.getDefaultInstance()))
            .build();
    byte[] proposal =
        ConfigurationProposal.newBuilder()
            .setFormatVersion(1)
            .setUpdate(ByteString.copyFromUtf8("u"))
            .setGenesis(Genesis.newBuilder().setConfiguration(configuration).build().toByteString())
            .build()
            .toByteArray();
    byte[] body = Json.encode(Json.createObject().put("proposal", proposal));

    assertThatThrownBy(() -> ProposalDocuments.parseProposal(body, new Hash(0, 0, 0, 0)))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("131072 fields");
  }
}

package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.Statement;

/** Under rules version 3, no transaction of a replaced admin key is valid after the update. */
class ReplacedAdminKeyTest {
  private static final NetworkConfiguration GENESIS = TestConfigurations.GENESIS;
  private static final SigningKey OLD_KEY = TestConfigurations.createKey(1_001);
  private static final SigningKey NEW_KEY = TestConfigurations.createKey(2_001);

  @Test
  void proofRefusesAReplacedAdminKey() throws IOException {
    assertThat(verifyTransactionAfterUpdate(GENESIS, NEW_KEY)).isTrue();

    assertThat(catchThrowable(() -> verifyTransactionAfterUpdate(GENESIS, OLD_KEY)))
        .as("refusal of the replaced key")
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void replacedKeyUnderEarlierRulesLeavesOnlyTheSignatureUnproven() throws IOException {
    var message = GENESIS.getGenesis().toBuilder();
    message.getConfigurationBuilder().setRulesVersion(2);
    NetworkConfiguration genesis = NetworkConfiguration.fromGenesis(message.build().toByteString());

    assertThat(verifyTransactionAfterUpdate(genesis, NEW_KEY)).isTrue();
    assertThat(verifyTransactionAfterUpdate(genesis, OLD_KEY)).isFalse();
    SigningKey otherMembersKey = TestConfigurations.createKey(1_002);
    assertThat(catchThrowable(() -> verifyTransactionAfterUpdate(genesis, otherMembersKey)))
        .isInstanceOf(MalformedDataException.class);
  }

  private static boolean verifyTransactionAfterUpdate(
      NetworkConfiguration genesis, SigningKey adminKey) throws IOException {
    NetworkConfiguration updated =
        genesis.applyUpdate(
            TestConfigurations.signUpdate(
                genesis,
                next ->
                    next.getOrganizationsBuilder(0)
                        .setAdminKeys(0, NEW_KEY.getVerifyingKey().getBytes())));
    Hash networkId = genesis.getNetworkId();
    ByteString salt = ByteString.copyFrom(new byte[Proposal.SALT_BYTES]);
    ByteString proposal =
        new Proposal(
                1, Proposal.ADMIN_IDENTITY, 1, 0, List.of(), ByteString.EMPTY, 5_000, 1_000_000)
            .encode();
    Hash id = Proposal.computeTransactionId(networkId, Proposal.computeNonce(salt), proposal);
    var transaction = Statement.ValidTransaction.newBuilder().setSalt(salt).setProposal(proposal);
    ByteString signature = adminKey.sign(SignatureDomain.PROPOSAL, networkId, id);
    transaction.getChainBuilder().setAuthorization(new Authorization.Direct(signature).encode());
    return new AuthorizationVerifier(networkId, transaction.build(), List.of(genesis, updated))
        .verifyChain();
  }
}

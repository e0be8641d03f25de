package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleProof;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.Transport;

/** Signs results that no peer has computed, with the keys of faulty members. */
final class ForgedBundles {
  private ForgedBundles() {}

  static BundleEntry.Transaction signEntry(
      Hash networkId, SigningKey clientKey, ByteString proposal, ByteString result) {
    byte[] saltBytes = new byte[Proposal.SALT_BYTES];
    ThreadLocalRandom.current().nextBytes(saltBytes);
    ByteString salt = ByteString.copyFrom(saltBytes);
    Hash id = Proposal.computeTransactionId(networkId, Proposal.computeNonce(salt), proposal);
    return new BundleEntry.Transaction(
        salt, proposal, clientKey.sign(SignatureDomain.PROPOSAL, networkId, id), result);
  }

  static Bundle endorseEntries(
      Hash networkId,
      SortedMap<Integer, SigningKey> keysByPeerId,
      List<BundleEntry.Transaction> entries) {
    Hash digest =
        Endorsement.computeSubsetDigest(
            entries.stream()
                .map(
                    entry ->
                        BundleEntry.computeLeafHash(
                            entry.computeId(networkId), entry.authorization(), entry.result()))
                .toList());
    var subset = new BitSet();
    subset.set(0, entries.size());
    return new Bundle(
        List.copyOf(entries),
        keysByPeerId.entrySet().stream()
            .map(
                peer ->
                    new Endorsement(
                        peer.getKey(),
                        subset,
                        new MerkleProof(0, 1, ByteString.EMPTY),
                        peer.getValue().sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, digest)))
            .toList());
  }

  /** The orderer paces large transactions. */
  static void submitBundle(
      Transport transport, NetworkConfiguration configuration, ByteString bundle) throws Exception {
    var call =
        OrderingServiceGrpc.newBlockingV2Stub(
                transport.getChannel(configuration.getOrderers().getFirst().getId()))
            .withDeadlineAfter(TestCluster.TIMEOUT)
            .submit();
    try {
      for (long requestId = 1; ; requestId++) {
        var _ =
            call.write(
                SubmitRequest.newBuilder().setRequestId(requestId).setBundle(bundle).build());
        SubmitResponse response = call.read();
        assertThat(response.getStatus()).isNotEqualTo(SubmitResponse.Status.INVALID);
        if (response.getStatus() == SubmitResponse.Status.ACCEPTED) {
          return;
        }
        Thread.sleep(Duration.ofMillis(response.getRetryAfterMs()));
      }
    } finally {
      call.cancel("the bundle is sent", null);
    }
  }
}

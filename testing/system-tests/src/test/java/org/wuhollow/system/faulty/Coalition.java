package org.wuhollow.system.faulty;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/** Members that endorse any write. The first one creates the transactions. Not thread-safe. */
final class Coalition implements AutoCloseable {
  private final NetworkConfiguration configuration;
  private final List<Integer> memberIds = new ArrayList<>();
  private final SortedMap<Integer, SigningKey> keysByPeerId = new TreeMap<>();
  private final SigningKey adminKey;
  private final Transport transport;
  private final BlockingClientCall<SubmitRequest, SubmitResponse> submissions;
  private final Supplier<Long> height =
      Suppliers.memoizeWithExpiration(this::fetchHeight, Duration.ofSeconds(1))::get;

  Coalition(Path clusterPath, List<String> names) throws IOException {
    var creator =
        OrganizationDirectory.load(clusterPath.resolve("organizations").resolve(names.getFirst()));
    NetworkConfiguration genesis = creator.loadGenesisConfiguration();
    configuration = genesis;
    for (String name : names) {
      memberIds.add(getOrganizationId(name));
      var peer = new NodeDirectory(clusterPath.resolve("nodes").resolve(name + "-peer1"));
      keysByPeerId.put(peer.loadSettings().nodeId(), peer.loadSigningKey());
    }
    adminKey = creator.loadAdminKey();
    transport = creator.openTransport(() -> genesis);
    submissions =
        OrderingServiceGrpc.newBlockingV2Stub(
                transport.getChannel(genesis.getOrderers().getFirst().getId()))
            .submit();
    Thread.ofPlatform().daemon().start(this::discardResponses);
  }

  int getOrganizationId(String name) {
    return configuration.findOrganization(name).getId();
  }

  /** Null {@code guards} keep the stored ones. */
  KeyEntry createWrite(String key, byte[] value, @Nullable OrganizationSet guards) {
    return new KeyEntry(
        StateKeys.create(getGrain().getId(), key),
        KeyEntry.NOT_READ,
        new Change.Write(ByteString.copyFrom(value), guards));
  }

  KeyEntry createDeletion(String key) {
    return new KeyEntry(
        StateKeys.create(getGrain().getId(), key), KeyEntry.NOT_READ, new Change.Delete());
  }

  TransactionResult createResult(OrganizationSet furtherRequired, KeyEntry... writes) {
    return new TransactionResult(
        getGrain().getVersion(),
        0,
        OrganizationSet.copyOf(memberIds).union(furtherRequired),
        List.of(writes),
        List.of(),
        List.of(),
        ByteString.EMPTY);
  }

  /** Sends one bundle, and does not wait for its commit. */
  void submitResults(TransactionResult... results) throws Exception {
    Hash networkId = configuration.getNetworkId();
    long expiryHeight = height.get() + configuration.getLimits().getExpiryWindowBlocks() / 2;
    ByteString proposal =
        new Proposal(
                memberIds.getFirst(),
                Proposal.ADMIN_IDENTITY,
                getGrain().getId(),
                0,
                List.of(),
                ByteString.EMPTY,
                System.currentTimeMillis(),
                expiryHeight)
            .encode();
    Bundle bundle =
        ForgedBundles.endorseEntries(
            networkId,
            keysByPeerId,
            Stream.of(results)
                .map(
                    result ->
                        ForgedBundles.signEntry(networkId, adminKey, proposal, result.encode()))
                .toList());
    var _ =
        submissions.write(
            SubmitRequest.newBuilder().setRequestId(1).setBundle(bundle.encode()).build());
  }

  /** Blocks until {@link #close}. An orderer stops reading a stream whose responses are unread. */
  private void discardResponses() {
    try {
      while (submissions.hasNext()) {
        var _ = submissions.read();
      }
    } catch (StatusException | InterruptedException _) {
      // The stream is closed.
    }
  }

  @Override
  public void close() {
    submissions.cancel("the test has ended", null);
    transport.close();
  }

  private ContractDefinition getGrain() {
    return configuration.findContract("grain");
  }

  private long fetchHeight() {
    int peerId = configuration.getPeers(memberIds.getFirst()).getFirst().getId();
    return BlockHeader.decode(
            DeliveryServiceGrpc.newBlockingStub(transport.getChannel(peerId))
                .getHead(HeadRequest.getDefaultInstance())
                .getHead()
                .getHeader())
        .height();
  }
}

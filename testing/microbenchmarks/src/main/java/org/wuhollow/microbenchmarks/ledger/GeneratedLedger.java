package org.wuhollow.microbenchmarks.ledger;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.LedgerSettings;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.storage.LocalFileSystem;

/**
 * The ledger of the first peer of a generated network, for which this class signs as the endorsers
 * and the orderer. Blocks pass the peer's own verification, validation and commit.
 */
final class GeneratedLedger implements AutoCloseable {
  static final int CONTRACT_ID = 1;

  private static final int BUNDLE_TRANSACTIONS = 100;

  private final NetworkConfiguration genesis;
  private final Map<Integer, SigningKey> keyByNodeId = new HashMap<>();
  private final BundleFactory bundleFactory;
  private final Ledger ledger;
  private final ChainVerifier verifier;
  private Hash blockHash;

  GeneratedLedger(ClusterDirectory cluster) throws IOException {
    for (String name : cluster.listNodeNames()) {
      NodeDirectory node = cluster.getNode(name);
      keyByNodeId.put(node.loadSettings().nodeId(), node.loadSigningKey());
    }
    genesis = cluster.loadGenesisConfiguration();
    bundleFactory = new BundleFactory(genesis, this::getKey);
    ledger =
        Ledger.open(createEnvironment(cluster.getNode(genesis.getPeers().getFirst().getName())));
    verifier = ledger.createChainVerifier();
    blockHash = ledger.getHead().blockHash();
  }

  /** Creates two organizations of one peer each, and one orderer, with the default limits. */
  static ClusterDirectory createNetwork(Path directory, int basePort) throws IOException {
    var contract =
        ContractDefinition.newBuilder()
            .setId(CONTRACT_ID)
            .setName("generated")
            .setVersion(1)
            .setPolicy(Policies.requireAny(2))
            .addGuardRules(GuardRule.newBuilder().setKeyType("record"));
    return NetworkGenerator.generate(
        directory,
        new NetworkSpecification()
            .setOrganizationCount(2)
            .setPeersPerOrganization(1)
            .setOrdererCount(1)
            .setBasePort(basePort)
            .setContracts(List.of(contract.build())));
  }

  /** Returns the ID of the transaction at a position, whether or not the ledger has reached it. */
  static Hash computeId(Hash networkId, long height, int index) {
    return BundleFactory.createEntry(
            height, index, createRequest(createResult(List.of(), List.of())))
        .computeId(networkId);
  }

  static TransactionResult createResult(List<KeyEntry> keys, List<RangeRead> ranges) {
    return new TransactionResult(
        1, 0, OrganizationSet.of(1, 2), keys, ranges, List.of(), ByteString.EMPTY);
  }

  Ledger getLedger() {
    return ledger;
  }

  /** Submits the next block, with one transaction for each result. */
  void submitBlock(List<TransactionResult> results)
      throws InterruptedException, InvalidBlockException {
    ledger.submitBlock(createBlock(results));
  }

  /** Returns the next block, which the caller must submit. */
  VerifiedBlock createBlock(List<TransactionResult> results) throws InvalidBlockException {
    int bundleSize =
        Math.clamp(
            genesis.getLimits().getMaxBundleBytes() / 2 / results.getFirst().encode().size(),
            1,
            BUNDLE_TRANSACTIONS);
    return createBlockOfBundles(
        results.stream()
            .map(GeneratedLedger::createRequest)
            .gather(Gatherers.windowFixed(bundleSize))
            .toList());
  }

  VerifiedBlock createBlockOfBundles(List<List<BundleFactory.Request>> bundles)
      throws InvalidBlockException {
    long height = verifier.getHeight() + 1;
    ByteString batch = Batches.encode(bundleFactory.createBundles(height, bundles));
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.BATCHES,
                height,
                0,
                BundleFactory.TIME_MS,
                blockHash,
                List.of(BlockHeader.computePayloadDigest(batch)),
                ByteString.EMPTY)
            .encode();
    blockHash = BlockHeader.computeHash(header);
    int ordererId = genesis.getOrderers().getFirst().getId();
    var signedHeader =
        SignedHeader.newBuilder()
            .setHeader(header)
            .addSignatures(
                BlockVerifier.signHeader(
                    genesis.getNetworkId(), blockHash, ordererId, getKey(ordererId)));
    return verifier.verifyNextBlock(
        Block.newBuilder().setSignedHeader(signedHeader).addPayloads(batch).build());
  }

  @Override
  public void close() throws IOException {
    ledger.close();
  }

  private static BundleFactory.Request createRequest(TransactionResult result) {
    return new BundleFactory.Request(1, "generator", List.of(), result);
  }

  private SigningKey getKey(int nodeId) {
    return Objects.requireNonNull(keyByNodeId.get(nodeId));
  }

  private static LedgerEnvironment createEnvironment(NodeDirectory peer) throws IOException {
    NodeSettings settings = peer.loadSettings();
    Runtime runtime = Runtime.getRuntime();
    return new LedgerEnvironment(
        LocalFileSystem.INSTANCE,
        peer.getDataDirectory(),
        peer.getInitialStateFile(),
        peer.loadGenesisConfiguration(),
        StateStores.createFactory(LocalFileSystem.INSTANCE, peer, settings.getOffHeapBudgetBytes()),
        LedgerSettings.forMachine(
            runtime.availableProcessors(), runtime.maxMemory(), settings.getLogSegmentBytes()),
        new SimpleMeterRegistry(),
        // The next submission throws the error.
        _ -> {});
  }
}

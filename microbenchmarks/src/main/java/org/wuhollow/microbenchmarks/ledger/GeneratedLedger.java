package org.wuhollow.microbenchmarks.ledger;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleTree;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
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
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.storage.LocalFileSystem;

/**
 * The ledger of the first peer of a generated network, for which this class signs as the endorsers
 * and the orderer. Blocks pass the peer's own verification, validation and commit. Client
 * signatures are zeros, since peers do not verify them.
 */
final class GeneratedLedger implements AutoCloseable {
  static final int CONTRACT_ID = 1;

  private static final int BUNDLE_TRANSACTIONS = 100;
  private static final ByteString CLIENT_SIGNATURE = ByteString.copyFrom(new byte[64]);

  private final NetworkConfiguration genesis;
  private final Map<Integer, SigningKey> keyByNodeId = new HashMap<>();
  private final Ledger ledger;
  private final ChainVerifier verifier;
  private Hash blockHash;

  GeneratedLedger(ClusterDirectory cluster) throws IOException {
    for (String name : cluster.listNodeNames()) {
      NodeDirectory node = cluster.getNode(name);
      keyByNodeId.put(node.loadSettings().nodeId(), node.loadSigningKey());
    }
    genesis = cluster.loadGenesisConfiguration();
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

  static long getExpiryHeight(long height) {
    return height + ConfigurationDefaults.LIMITS.getExpiryWindowBlocks() - 10;
  }

  /** Returns the ID of the transaction at a position, whether or not the ledger has reached it. */
  static Hash computeId(Hash networkId, long height, int index) {
    return createEntry(height, index, ByteString.EMPTY).computeId(networkId);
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
    long height = verifier.getHeight() + 1;
    List<BundleEntry.Transaction> entries = new ArrayList<>();
    results.forEach(result -> entries.add(createEntry(height, entries.size(), result.encode())));
    int bundleSize =
        Math.clamp(
            genesis.getLimits().getMaxBundleBytes() / 2 / entries.getFirst().result().size(),
            1,
            BUNDLE_TRANSACTIONS);
    ByteString batch =
        Batches.encode(
            entries.stream()
                .gather(Gatherers.windowFixed(bundleSize))
                .map(this::endorseBundle)
                .toList());
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.BATCHES,
                height,
                0,
                height,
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

  private static BundleEntry.Transaction createEntry(long height, int index, ByteString result) {
    ByteString salt =
        ByteString.copyFrom(ByteBuffer.allocate(16).putLong(height).putLong(index).array());
    var proposal =
        new Proposal(
            1,
            Proposal.ADMIN_IDENTITY,
            CONTRACT_ID,
            0,
            List.of(),
            ByteString.EMPTY,
            0,
            getExpiryHeight(height));
    return new BundleEntry.Transaction(salt, proposal.encode(), CLIENT_SIGNATURE, result);
  }

  private ByteString endorseBundle(List<BundleEntry.Transaction> entries) {
    Hash networkId = genesis.getNetworkId();
    List<Hash> leafHashes =
        entries.stream()
            .map(
                entry ->
                    BundleEntry.computeLeafHash(
                        entry.computeId(networkId), entry.authorization(), entry.result()))
            .toList();
    MerkleTree tree = new MerkleTree(List.of(Endorsement.computeSubsetDigest(leafHashes)));
    BitSet subset = new BitSet();
    subset.set(0, entries.size());
    List<Endorsement> endorsements = new ArrayList<>();
    for (NodeDefinition peer : genesis.getPeers()) {
      ByteString signature =
          getKey(peer.getId()).sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, tree.getRoot());
      endorsements.add(new Endorsement(peer.getId(), subset, tree.createProof(0), signature));
    }
    return new Bundle(List.copyOf(entries), endorsements).encode();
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

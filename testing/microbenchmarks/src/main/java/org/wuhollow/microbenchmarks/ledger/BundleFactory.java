package org.wuhollow.microbenchmarks.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleTree;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleCompression;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Builds a block's bundles as SDKs and endorsers would. Each transaction has a random UUID as its
 * reference and names a delegation, and each peer signs one root per block. No such delegation
 * exists, which only an audit notices.
 */
final class BundleFactory {
  static final long TIME_MS = 1_800_000_000_000L;

  /** A transaction without its position. All of its required organizations endorse it. */
  record Request(
      int organizationId, String identity, List<String> arguments, TransactionResult result) {}

  private record UnsignedBundle(
      List<BundleEntry> entries, SessionSignature session, Map<Integer, Subset> subsetByPeerId) {}

  private record Subset(BitSet entries, Hash digest) {}

  private final NetworkConfiguration configuration;
  private final IntFunction<SigningKey> nodeKeys;
  private final SigningKey sessionKey = SigningKey.fromSeed(new byte[32]);

  BundleFactory(NetworkConfiguration configuration, IntFunction<SigningKey> nodeKeys) {
    this.configuration = configuration;
    this.nodeKeys = nodeKeys;
  }

  static long getExpiryHeight(long height) {
    return height + ConfigurationDefaults.LIMITS.getExpiryWindowBlocks() * 7L / 8;
  }

  /** The entry's ID does not depend on the request's result. */
  static BundleEntry.Transaction createEntry(long height, int index, Request request) {
    var random = new SplittableRandom(Versions.of(height, index));
    byte[] salt = new byte[Proposal.SALT_BYTES];
    random.nextBytes(salt);
    var proposal =
        new Proposal(
            request.organizationId,
            request.identity,
            GeneratedLedger.CONTRACT_ID,
            0,
            request.arguments.stream()
                .map(text -> Optional.of(ByteString.copyFromUtf8(text)))
                .toList(),
            ByteString.copyFromUtf8(new UUID(random.nextLong(), random.nextLong()).toString()),
            TIME_MS,
            getExpiryHeight(height),
            Math.max(0, height - 8));
    return new BundleEntry.Transaction(
        ByteString.copyFrom(salt),
        proposal.encode(),
        new Authorization.RecordedDelegation(Versions.of(height - 1, 0)),
        request.result.encode(proposal.arguments()));
  }

  List<ByteString> createBundles(long height, List<List<Request>> requestsByBundle) {
    int[] endIndexes = requestsByBundle.stream().mapToInt(List::size).toArray();
    Arrays.parallelPrefix(endIndexes, Integer::sum);
    List<UnsignedBundle> bundles =
        IntStream.range(0, endIndexes.length)
            .parallel()
            .mapToObj(
                i ->
                    createBundle(
                        height, i == 0 ? 0 : endIndexes[i - 1], i, requestsByBundle.get(i)))
            .toList();
    List<List<Endorsement>> endorsements = new ArrayList<>();
    bundles.forEach(_ -> endorsements.add(new ArrayList<>()));
    configuration.getPeers().forEach(peer -> signRoot(peer.getId(), bundles, endorsements));
    return IntStream.range(0, bundles.size())
        .mapToObj(
            i ->
                new Bundle(bundles.get(i).entries, endorsements.get(i), bundles.get(i).session)
                    .encode())
        .map(BundleCompression::compressBundle)
        .toList();
  }

  private UnsignedBundle createBundle(
      long height, int firstIndex, int bundleIndex, List<Request> requests) {
    List<BundleEntry> entries = new ArrayList<>();
    List<Hash> ids = new ArrayList<>();
    List<Hash> leafHashes = new ArrayList<>();
    Map<Integer, BitSet> entriesByPeerId = new HashMap<>();
    for (Request request : requests) {
      for (int organizationId : request.result.requiredOrganizations().toArray()) {
        List<NodeDefinition> peers = configuration.getPeers(organizationId);
        entriesByPeerId
            .computeIfAbsent(peers.get(bundleIndex % peers.size()).getId(), _ -> new BitSet())
            .set(entries.size());
      }
      BundleEntry.Transaction entry = createEntry(height, firstIndex + entries.size(), request);
      entries.add(entry);
      ids.add(entry.computeId(configuration.getNetworkId()));
      leafHashes.add(
          BundleEntry.computeLeafHash(ids.getLast(), entry.authorization(), entry.result()));
    }
    var session = SessionSignature.sign(sessionKey, configuration.getNetworkId(), ids);
    Hash sessionDigest = session.computeSessionDigest(session.computeIdsDigest(ids));
    Map<Integer, Subset> subsetByPeerId = new HashMap<>();
    entriesByPeerId.forEach(
        (peerId, subset) -> {
          List<Hash> covered = subset.stream().mapToObj(leafHashes::get).toList();
          subsetByPeerId.put(
              peerId, new Subset(subset, Endorsement.computeSubsetDigest(sessionDigest, covered)));
        });
    return new UnsignedBundle(entries, session, subsetByPeerId);
  }

  private void signRoot(
      int peerId, List<UnsignedBundle> bundles, List<List<Endorsement>> endorsements) {
    List<Hash> digests =
        bundles.stream()
            .map(bundle -> bundle.subsetByPeerId.get(peerId))
            .filter(Objects::nonNull)
            .map(Subset::digest)
            .toList();
    if (digests.isEmpty()) {
      return;
    }
    MerkleTree tree = new MerkleTree(digests);
    ByteString signature =
        nodeKeys
            .apply(peerId)
            .sign(SignatureDomain.ENDORSEMENT_ROOT, configuration.getNetworkId(), tree.getRoot());
    int leafIndex = 0;
    for (int i = 0; i < bundles.size(); i++) {
      Subset subset = bundles.get(i).subsetByPeerId.get(peerId);
      if (subset != null) {
        endorsements
            .get(i)
            .add(new Endorsement(peerId, subset.entries, tree.createProof(leafIndex++), signature));
      }
    }
  }
}

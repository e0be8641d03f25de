package org.wuhollow.core.block;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;

/**
 * Decides whether the nodes that attest a block prove it final. A node attests a block by signing
 * its header, or by serving it or its hash over an authenticated connection. All methods are pure;
 * the callers collect the attestations.
 *
 * <p>{@link BlockVerifier} checks a block under its own configuration. That is no proof for a node
 * that has missed updates: retired keys can sign such a block, and under rules versions 1 and 2 so
 * can the liars that a later, larger set of orderers tolerates.
 */
public final class FinalityVerifier {
  private FinalityVerifier() {}

  /** Counts each orderer of {@code configuration} among {@code attesterIds} once. */
  public static Finality judgeAttesters(
      NetworkConfiguration configuration, Collection<Integer> attesterIds) {
    long count =
        attesterIds.stream().distinct().filter(id -> configuration.findOrderer(id) != null).count();
    if (count >= configuration.getHeaderQuorum()) {
      return Finality.QUORUM;
    }
    if (count < configuration.getHeaderSignatureThreshold()) {
      return Finality.UNPROVEN;
    }
    return count >= configuration.computeGrowthSafeThreshold()
        ? Finality.PROVEN
        : Finality.FINAL_IF_CURRENT;
  }

  /** Judges an unverified header by {@link #listSignerIds} and by the nodes that serve it. */
  public static Finality judgeHeader(
      NetworkConfiguration configuration, SignedHeader signed, Collection<Integer> senderIds) {
    return judgeAttesters(
        configuration,
        Stream.concat(listSignerIds(configuration, signed).stream(), senderIds.stream()).toList());
  }

  /** Returns whether the signatures of an unverified header prove anything. */
  public static boolean hasCorrectSigner(NetworkConfiguration configuration, SignedHeader signed) {
    return judgeHeader(configuration, signed, List.of()) != Finality.UNPROVEN;
  }

  /**
   * Returns the orderers of {@code configuration} that have signed, whatever configuration number
   * the header names. Verifies at most one signature per orderer.
   */
  public static List<Integer> listSignerIds(
      NetworkConfiguration configuration, SignedHeader signed) {
    Hash blockHash = BlockHeader.computeHash(signed.getHeader());
    Set<Integer> checkedIds = new HashSet<>();
    return signed.getSignaturesList().stream()
        .filter(signature -> checkedIds.add(signature.getNodeId()))
        .filter(signature -> BlockVerifier.isHeaderSignature(configuration, blockHash, signature))
        .map(NodeSignature::getNodeId)
        .toList();
  }

  /**
   * Returns whether a peer can commit a block without a confirmation by other nodes: its signers
   * are a quorum, also of {@code latest}. The caller must still pass it to {@link BlockVerifier}
   * under {@code signing}, so a live block's signatures are not verified here a second time.
   */
  public static boolean isProvenBySignatures(
      SignedHeader signed, NetworkConfiguration signing, NetworkConfiguration latest) {
    // BlockVerifier refuses a wrong or repeated signature, and fewer than the minimum.
    int signatureCount =
        Math.max(signed.getSignaturesCount(), signing.getMinHeaderSignatureCount());
    return signatureCount >= signing.getHeaderQuorum()
        && (latest.getNumber() <= signing.getNumber()
            || latest.getOrderers().equals(signing.getOrderers())
            || judgeHeader(latest, signed, List.of()) == Finality.QUORUM);
  }

  /**
   * Returns whether an orderer can store a fetched block. Peers count too, since all other orderers
   * may have lost it. The signatures must be verified under {@code signing}, which is {@code
   * latest} or precedes it.
   *
   * @param isLatestCurrent whether it is certain that no configuration follows {@code latest}.
   *     Otherwise a header with less than a quorum of signatures needs a quorum of attesters.
   */
  public static boolean isProvenWithSenders(
      SignedHeader signed,
      Collection<Integer> senderIds,
      NetworkConfiguration signing,
      NetworkConfiguration latest,
      boolean isLatestCurrent) {
    boolean hasQuorum = signed.getSignaturesCount() >= signing.getHeaderQuorum();
    if (hasQuorum && signing.getNumber() == latest.getNumber()) {
      return true;
    }
    Set<Integer> attesterIds = new HashSet<>(senderIds);
    signed.getSignaturesList().stream()
        .map(NodeSignature::getNodeId)
        .filter(id -> hasSameKey(signing.findOrderer(id), latest.findOrderer(id)))
        .forEach(attesterIds::add);
    List<Integer> ordererOwnerIds = listOwnerIds(attesterIds, latest::findOrderer);
    Set<Integer> peerOwnerIds = Set.copyOf(listOwnerIds(attesterIds, latest::findPeer));
    long furtherOwnerCount =
        peerOwnerIds.stream().filter(id -> !ordererOwnerIds.contains(id)).count();
    return ordererOwnerIds.size() + furtherOwnerCount >= latest.getHeaderSignatureThreshold()
        && (hasQuorum
            || isLatestCurrent
            || countRepresentedOrderers(ordererOwnerIds, peerOwnerIds, latest)
                >= latest.getHeaderQuorum());
  }

  /** A key that has been replaced may have leaked. */
  private static boolean hasSameKey(
      @Nullable NodeDefinition earlier, @Nullable NodeDefinition later) {
    return earlier != null
        && later != null
        && earlier.getSigningKey().equals(later.getSigningKey());
  }

  /**
   * A peer counts as all orderers of its organization, and at least as one. Otherwise the peers of
   * a few organizations with several orderers each could never replace a quorum.
   */
  private static long countRepresentedOrderers(
      List<Integer> ordererOwnerIds, Set<Integer> peerOwnerIds, NetworkConfiguration latest) {
    List<Integer> allOwnerIds =
        latest.getOrderers().stream().map(NodeDefinition::getOrganizationId).toList();
    return ordererOwnerIds.stream().filter(id -> !peerOwnerIds.contains(id)).count()
        + peerOwnerIds.stream()
            .mapToInt(id -> Math.max(1, Collections.frequency(allOwnerIds, id)))
            .sum();
  }

  private static List<Integer> listOwnerIds(
      Set<Integer> nodeIds, IntFunction<@Nullable NodeDefinition> findNode) {
    return nodeIds.stream()
        .flatMap(id -> Stream.ofNullable(findNode.apply(id)))
        .map(NodeDefinition::getOrganizationId)
        .toList();
  }
}

package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.Suspension;

/** One configuration, indexed. Immutable. */
public final class Epoch {
  private static final int RULES_VERSION = 5;

  private final Configuration configuration;
  private final ByteString hash;
  private final long membersVersion;
  private final long earlierMaxExpiryHeight;
  private final int earlierMaxTransactionBytes;
  private final Map<Integer, Organization> organizations;
  private final Map<Integer, NodeDefinition> peers;
  private final Map<Integer, NodeDefinition> orderers;
  private final Map<Integer, ContractDefinition> contracts;

  /** Creates the epoch of the genesis. */
  public Epoch(Configuration configuration, ByteString hash) {
    this(configuration, hash, 0, 0, 0);
  }

  public Epoch(
      Configuration configuration,
      ByteString hash,
      long membersVersion,
      long earlierMaxExpiryHeight,
      int earlierMaxTransactionBytes) {
    BadDataException.require(
        configuration.getRulesVersion() >= 1 && configuration.getRulesVersion() <= RULES_VERSION,
        "the configuration has rules_version "
            + configuration.getRulesVersion()
            + ", which needs a newer audit");
    this.configuration = configuration;
    this.hash = hash;
    this.membersVersion = membersVersion;
    this.earlierMaxExpiryHeight = earlierMaxExpiryHeight;
    this.earlierMaxTransactionBytes = earlierMaxTransactionBytes;
    organizations = indexById(configuration.getOrganizationsList(), Organization::getId);
    peers = indexById(configuration.getPeersList(), NodeDefinition::getId);
    orderers = indexById(configuration.getOrderersList(), NodeDefinition::getId);
    contracts = indexById(configuration.getContractsList(), ContractDefinition::getId);
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  /**
   * Returns the number of the last update from rules version 3 on that changed the organizations,
   * or 0.
   */
  public long getMembersVersion() {
    return membersVersion;
  }

  /**
   * Returns the highest expiry height that an earlier epoch from rules version 3 on admitted, or 0.
   */
  public long getEarlierMaxExpiryHeight() {
    return earlierMaxExpiryHeight;
  }

  /**
   * Returns the highest max_transaction_bytes of an earlier epoch from rules version 3 on, or 0.
   */
  public int getEarlierMaxTransactionBytes() {
    return earlierMaxTransactionBytes;
  }

  public ByteString getHash() {
    return hash;
  }

  public @Nullable Organization findOrganization(int id) {
    return organizations.get(id);
  }

  public @Nullable NodeDefinition findPeer(int id) {
    return peers.get(id);
  }

  ContractDefinition getContract(int id) {
    return Objects.requireNonNull(findContract(id));
  }

  public @Nullable ContractDefinition findContract(int id) {
    return contracts.get(id);
  }

  /**
   * Checks that every signature of a block is right, and that there are enough to make it final.
   */
  public void checkFinality(Header header, SignedHeader signedHeader, SignatureVerifier verifier) {
    Set<Integer> signerIds = new HashSet<>();
    for (NodeSignature signature : signedHeader.getSignaturesList()) {
      NodeDefinition orderer = orderers.get(signature.getNodeId());
      if (orderer == null
          || !verifier.verifyCached(
              orderer.getSigningKey(),
              SignatureVerifier.BLOCK,
              header.blockHash(),
              signature.getSignature())) {
        throw new BadDataException(
            "the header has a wrong signature of orderer " + signature.getNodeId());
      }
      signerIds.add(orderer.getId());
    }
    int requiredCount =
        configuration.getOrderingPlugin().equals("raft") ? 1 : (orderers.size() - 1) / 3 + 1;
    if (signerIds.size() < requiredCount) {
      throw new BadDataException(
          "the header is signed by " + signerIds.size() + " orderers, but needs " + requiredCount);
    }
  }

  /** Returns the lowest checked height that the block at {@code height} of this epoch admits. */
  public long computeHorizon(long previousHorizon, long height) {
    return configuration.getRulesVersion() == 1
        ? height
        : Math.max(previousHorizon, height - configuration.getLimits().getExpiryWindowBlocks() - 1);
  }

  boolean isSuspended(int organizationId) {
    return listSuspensions().stream()
        .anyMatch(entry -> entry.getOrganizationId() == organizationId);
  }

  /** Suspended members count among all members, but not among the signers. */
  boolean isMajority(Set<Integer> signerIds) {
    return configuration.getRulesVersion() > 3
        && signerIds.stream().filter(id -> !isSuspended(id)).count() > organizations.size() / 2;
  }

  boolean mayTransact(int organizationId, ContractDefinition contract, int functionId) {
    for (Suspension entry : listSuspensions()) {
      if (entry.getOrganizationId() == organizationId) {
        return entry.getMayTransact()
            || contract.getId() == 0
            || (configuration.getRulesVersion() > 3
                && functionId < contract.getFunctionsCount()
                && contract.getFunctions(functionId).getAllowsSuspended());
      }
    }
    return true;
  }

  private List<Suspension> listSuspensions() {
    return configuration.getRulesVersion() == 1 ? List.of() : configuration.getSuspensionsList();
  }

  boolean isSatisfied(Policy policy, Set<Integer> signerIds) {
    Set<Integer> organizationIds =
        listSuspensions().isEmpty()
            ? signerIds
            : signerIds.stream().filter(id -> !isSuspended(id)).collect(Collectors.toSet());
    return switch (policy.getRuleCase()) {
      case ORGANIZATION_ID -> organizationIds.contains(policy.getOrganizationId());
      case THRESHOLD ->
          policy.getThreshold().getPoliciesList().stream()
                  .filter(part -> isSatisfied(part, organizationIds))
                  .count()
              >= policy.getThreshold().getCount();
      case ANY_ORGANIZATIONS -> organizationIds.size() >= policy.getAnyOrganizations();
      case MAJORITY -> 2 * organizationIds.size() > organizations.size() - listSuspensions().size();
      case RULE_NOT_SET -> false;
    };
  }

  private static <T> Map<Integer, T> indexById(List<T> items, Function<T, Integer> idFunction) {
    Map<Integer, T> index = new HashMap<>();
    for (T item : items) {
      BadDataException.require(
          index.put(idFunction.apply(item), item) == null, "the configuration uses an ID twice");
    }
    return index;
  }
}

package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Orders and validates bundles for a contract of counters. Asserts that every bundle is sound. */
final class FakeLedger {
  static final long BLOCK_INTERVAL_MS = 25;
  private static final long MAX_AGE_MS = 360_000;

  record Counter(long value, long version) {}

  final List<Bundle> orderedBundles = new ArrayList<>();
  final List<ByteString> updates = new ArrayList<>();
  final List<SignedHeader> updateHeaders = new ArrayList<>();
  final Map<ByteString, Hash> referenceHolders = new HashMap<>();
  final Map<Hash, TransactionStatus> verdicts = new HashMap<>();
  final Map<Long, BundleEntry.Transaction> transactionsByPosition = new HashMap<>();

  /** Verdicts to give, in turn, to transactions that would be valid. */
  final Queue<ValidityFlag> scriptedFlags = new ArrayDeque<>();

  /** Verdicts to give, in turn, to the records of rejections. */
  final Queue<ValidityFlag> scriptedRejectionFlags = new ArrayDeque<>();

  NetworkConfiguration configuration = TestConfigurations.GENESIS;
  long height;
  long blockIntervalMs = BLOCK_INTERVAL_MS;
  OrganizationSet overridableGuards = OrganizationSet.EMPTY;
  long identityVersion = Versions.INITIAL;
  long referenceHorizon;
  int blockCapacity = 2_000;
  boolean dropsOversizedBundles;

  /** Makes each counter a debit key of its guard. */
  boolean hasDebitKeys;

  /** Must endorse each increment besides the caller and the guard. A rejection reads their keys. */
  OrganizationSet furtherRequiredOrganizations = OrganizationSet.EMPTY;

  /** The organization that must also endorse the increments of one key. */
  final Map<String, Integer> payeeIdsByKey = new HashMap<>();

  private final EventLoop loop;
  private final Runnable commitListener;
  private final EndorsementVerifier verifier = new EndorsementVerifier();
  private final Map<String, Counter> counters = new HashMap<>();
  private final Queue<ByteString> backlog = new ArrayDeque<>();
  private final List<Long> updateHeights = new ArrayList<>();
  private int availableCapacity;
  private boolean isBlockScheduled;
  boolean isStalled;

  FakeLedger(EventLoop loop, Runnable commitListener) {
    this.loop = loop;
    this.commitListener = commitListener;
  }

  Counter getCounter(String key) {
    return counters.getOrDefault(key, new Counter(0, Versions.ABSENT));
  }

  void setStalled(boolean isStalled) {
    this.isStalled = isStalled;
    scheduleBlock();
  }

  void order(ByteString bundle) {
    backlog.add(bundle);
    scheduleBlock();
  }

  void applyUpdate(SignedConfigurationUpdate update) {
    SignedHeader header =
        TestConfigurations.signHeader(
            configuration, BlockHeader.Kind.CONFIGURATION, update, configuration.getHeaderQuorum());
    configuration = configuration.applyUpdate(update);
    updateHeaders.add(header);
    updates.add(update.toByteString());
    updateHeights.add(++height);
    if (configuration.getSecrecyVersion() == configuration.getNumber()) {
      backlog.clear();
    }
    commitListener.run();
  }

  long getConfigurationNumberAt(long peerHeight) {
    return configuration.getNumber()
        - updateHeights.stream().filter(updateHeight -> updateHeight > peerHeight).count();
  }

  private void scheduleBlock() {
    if (!isBlockScheduled && !isStalled && !backlog.isEmpty()) {
      isBlockScheduled = true;
      loop.schedule(blockIntervalMs, this::commitBlock);
    }
  }

  private void commitBlock() {
    isBlockScheduled = false;
    height++;
    // A bundle that exceeds the capacity borrows from the next blocks.
    availableCapacity = Math.min(0, availableCapacity) + blockCapacity;
    int index = 0;
    while (!backlog.isEmpty() && availableCapacity > 0) {
      ByteString bytes = backlog.remove();
      assertThat(bytes.size()).isLessThanOrEqualTo(configuration.getLimits().getMaxBundleBytes());
      Bundle bundle = Bundle.decode(bytes);
      if (dropsOversizedBundles
          && bundle.entries().size() > configuration.getLimits().getMaxBundleTransactions()) {
        continue;
      }
      validateBundle(bundle, index);
      index += bundle.countTransactions();
      availableCapacity -= bundle.countTransactions();
    }
    commitListener.run();
    scheduleBlock();
  }

  private void validateBundle(Bundle bundle, int firstIndex) {
    orderedBundles.add(bundle);
    assertThat(bundle.entries())
        .hasSizeLessThanOrEqualTo(configuration.getLimits().getMaxBundleTransactions());
    boolean isShared = bundle.session() == null;
    List<Hash> leafHashes =
        bundle.entries().stream()
            .map(entry -> computeLeafHash(entry, isShared ? bundle : null))
            .toList();
    for (Endorsement endorsement : bundle.endorsements()) {
      assertThat(
              verifier.verify(
                  configuration,
                  endorsement,
                  bundle.computeSessionDigest(configuration.getNetworkId()),
                  leafHashes))
          .isTrue();
    }
    int index = firstIndex;
    for (int position = 0; position < leafHashes.size(); position++) {
      if (bundle.entries().get(position) instanceof BundleEntry.Transaction transaction) {
        validateTransaction(transaction, getEndorsers(bundle, position), index++);
      }
    }
  }

  OrganizationSet getEndorsers(Bundle bundle, int position) {
    return OrganizationSet.copyOf(
        bundle.endorsements().stream()
            .filter(endorsement -> endorsement.subset().get(position))
            .map(endorsement -> configuration.findPeer(endorsement.peerId()).getOrganizationId())
            .toList());
  }

  private Hash computeLeafHash(BundleEntry entry, Bundle sharedBundle) {
    return switch (entry) {
      case BundleEntry.BareHash bare -> bare.leafHash();
      case BundleEntry.Transaction transaction -> {
        Hash id = transaction.computeId(configuration.getNetworkId());
        Hash runDigest = null;
        if (sharedBundle != null && transaction.authorization().isDelegated()) {
          SessionSignature run = sharedBundle.extractSession(configuration.getNetworkId(), id);
          runDigest = run.computeSessionDigest(run.computeIdsDigest(List.of(id)));
        }
        yield BundleEntry.computeLeafHash(
            id, transaction.authorization(), transaction.result(), runDigest);
      }
    };
  }

  private void validateTransaction(
      BundleEntry.Transaction transaction, OrganizationSet endorsers, int index) {
    Hash id = transaction.computeId(configuration.getNetworkId());
    Proposal proposal = Proposal.decode(transaction.proposal());
    assertThat(endorsers.contains(proposal.organizationId())).isTrue();
    if (verdicts.containsKey(id) || proposal.expiryHeight() < height) {
      return;
    }
    ValidityFlag flag = ValidityFlag.CANCELLED;
    if (!transaction.isCancellation()) {
      TransactionResult result = TransactionResult.decode(proposal, transaction.result());
      if (Math.abs(loop.getWallClockMs() - proposal.timestampMs()) > MAX_AGE_MS
          || (!proposal.reference().isEmpty() && proposal.checkedHeight() < referenceHorizon)) {
        return;
      }
      if (result.kind() == ResultKind.EXECUTION) {
        ContractDefinition contract = configuration.findContract(proposal.contractId());
        if (result.contractVersion() != contract.getVersion()) {
          return;
        }
        assertThat(
                configuration.findMissingEndorser(
                    result.requiredOrganizations(), result.overridableOrganizations(), endorsers))
            .isZero();
        assertThat(configuration.isSatisfied(contract.getPolicy(), endorsers)).isTrue();
      }
      flag = applyTransaction(proposal, result, index);
      if (!proposal.reference().isEmpty() && ValidityFlags.takesReference(flag, 2)) {
        referenceHolders.put(proposal.reference(), id);
      }
    }
    transactionsByPosition.put(Versions.of(height, index), transaction);
    verdicts.put(
        id,
        TransactionStatus.newBuilder()
            .setTransactionId(id.toByteString())
            .setState(TransactionStatus.State.DECIDED)
            .setFlag(flag)
            .setHeight(height)
            .setIndex(index)
            .build());
  }

  private ValidityFlag applyTransaction(Proposal proposal, TransactionResult result, int index) {
    if (referenceHolders.containsKey(proposal.reference())) {
      return ValidityFlag.REFERENCE_USED;
    }
    if (result.kind() == ResultKind.REJECTION && !scriptedRejectionFlags.isEmpty()) {
      return scriptedRejectionFlags.remove();
    }
    if (result.kind() != ResultKind.EXECUTION) {
      return proposal.isReferenceCall() ? ValidityFlag.REFERENCE_CANCELLED : ValidityFlag.REJECTED;
    }
    String key = proposal.arguments().getFirst().orElseThrow().toStringUtf8();
    Counter counter = getCounter(key);
    if (result.keys().getFirst().readVersion() != counter.version()) {
      return ValidityFlag.READ_CONFLICT;
    }
    if (!scriptedFlags.isEmpty()) {
      return scriptedFlags.remove();
    }
    counters.put(key, new Counter(counter.value() + 1, Versions.of(height, index)));
    return ValidityFlag.VALID;
  }
}

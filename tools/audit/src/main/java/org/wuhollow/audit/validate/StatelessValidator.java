package org.wuhollow.audit.validate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Bundle;
import org.wuhollow.audit.format.Composition;
import org.wuhollow.audit.format.CompressedBundle;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ValidityFlag;

/** Stage 1: the checks that need only the configuration. Thread-safe. */
public final class StatelessValidator {
  private static final int MAX_BLOCK_TRANSACTIONS = 65_535;
  private static final int MAX_CALL_COUNT = 1_280;
  private static final long MAX_TIMESTAMP_DISTANCE_MS = 6 * 60 * 1_000;
  private static final Pattern ORGANIZATION_ID = Pattern.compile("[1-9][0-9]{0,9}");

  private final ByteString networkId;
  private final SignatureVerifier verifier;

  public StatelessValidator(ByteString networkId, SignatureVerifier verifier) {
    this.networkId = networkId;
    this.verifier = verifier;
  }

  /**
   * Returns one candidate per transaction of {@code batches}.
   *
   * @throws BadDataException if a batch is malformed, which no correct orderer signs
   */
  public List<Candidate> validateBatches(BlockContext block, List<ByteString> batches) {
    List<Candidate> candidates = new ArrayList<>();
    for (ByteString batch : batches) {
      Decoder decoder = new Decoder(batch.toByteArray());
      List<byte[]> bundles = decoder.readList(Decoder::readBytes);
      decoder.requireEnd();
      require(!bundles.isEmpty(), "a batch is empty");
      for (byte[] bundle : bundles) {
        int count = new Decoder(bundle).readInt();
        require(
            count >= 1 && count <= MAX_BLOCK_TRANSACTIONS - candidates.size(),
            "a bundle's transaction_count is out of range");
        candidates.addAll(validateBundle(block, bundle, count));
      }
    }
    return candidates;
  }

  private List<Candidate> validateBundle(BlockContext block, byte[] encoded, int count) {
    Limits limits = block.getLimits();
    Bundle bundle;
    try {
      byte[] plain = CompressedBundle.expandBundle(encoded, block.getRulesVersion());
      int byteCount = Math.max(encoded.length, plain.length);
      boolean isWithinLimit = byteCount <= limits.getMaxBundleBytes();
      require(
          isWithinLimit || byteCount <= 2L * block.epoch().getEarlierMaxTransactionBytes(),
          "the bundle exceeds max_bundle_bytes");
      bundle = Bundle.decode(plain, networkId, block.getRulesVersion());
      require(
          isWithinLimit || isSingleCancellation(bundle),
          "only a single cancellation can exceed max_bundle_bytes");
      require(
          bundle.entries().size() <= limits.getMaxBundleTransactions(),
          "the bundle exceeds max_bundle_transactions");
    } catch (BadDataException e) {
      return Collections.nCopies(count, Candidate.reject(ValidityFlag.MALFORMED, null));
    }
    List<Set<Integer>> endorserIds =
        Stream.<Set<Integer>>generate(HashSet::new).limit(bundle.entries().size()).toList();
    // For each entry, the first reservation of each organization.
    List<Map<Integer, Debit.Source>> reservations =
        Stream.<Map<Integer, Debit.Source>>generate(HashMap::new)
            .limit(endorserIds.size())
            .toList();
    for (Bundle.Endorsement endorsement : bundle.endorsements()) {
      NodeDefinition peer = block.epoch().findPeer(endorsement.peerId());
      if (peer == null
          || !verifier.verifyCached(
              peer.getSigningKey(),
              SignatureVerifier.ENDORSEMENT,
              endorsement.root(),
              endorsement.signature())) {
        return Collections.nCopies(count, Candidate.reject(ValidityFlag.BAD_ENDORSEMENT, null));
      }
      int[] indexes = endorsement.subset().stream().toArray();
      for (int position = 0; position < indexes.length; position++) {
        endorserIds.get(indexes[position]).add(peer.getOrganizationId());
        if (endorsement.reservation() != null) {
          reservations
              .get(indexes[position])
              .putIfAbsent(
                  peer.getOrganizationId(), new Debit.Source(endorsement.reservation(), position));
        }
      }
    }
    List<Candidate> candidates = new ArrayList<>(count);
    for (int i = 0; i < bundle.entries().size(); i++) {
      Bundle.Transaction transaction = bundle.entries().get(i).transaction();
      if (transaction != null) {
        candidates.add(
            validateTransaction(
                block, transaction, bundle.session(), endorserIds.get(i), reservations.get(i)));
      }
    }
    return candidates;
  }

  private static boolean isSingleCancellation(Bundle bundle) {
    Bundle.Transaction transaction =
        bundle.entries().size() == 1 ? bundle.entries().getFirst().transaction() : null;
    return transaction != null && transaction.result().length == 0;
  }

  private static Candidate validateTransaction(
      BlockContext block,
      Bundle.Transaction encoded,
      Bundle.@Nullable Session session,
      Set<Integer> endorserIds,
      Map<Integer, Debit.Source> reservations) {
    Limits limits = block.getLimits();
    long height = block.header().height();
    Transaction transaction;
    try {
      transaction = decodeTransaction(encoded, session, limits, block.getRulesVersion());
    } catch (BadDataException e) {
      return Candidate.reject(ValidityFlag.MALFORMED, null);
    }
    Proposal proposal = transaction.proposal();
    long maxExpiryHeight =
        Math.max(
            height + limits.getExpiryWindowBlocks(),
            transaction.result() == null ? block.epoch().getEarlierMaxExpiryHeight() : 0);
    if (proposal.expiryHeight() < height || proposal.expiryHeight() > maxExpiryHeight) {
      return Candidate.reject(ValidityFlag.OUTSIDE_WINDOW, transaction);
    }
    Result result = transaction.result();
    if (result != null && block.getRulesVersion() > 1) {
      if (!proposal.reference().isEmpty() && proposal.checkedHeight() < block.horizon()) {
        return Candidate.reject(ValidityFlag.OUTSIDE_WINDOW, transaction);
      }
      if (Math.abs(block.header().timeMs() - proposal.timestampMs()) > MAX_TIMESTAMP_DISTANCE_MS) {
        return Candidate.reject(ValidityFlag.TIMESTAMP_OUT_OF_RANGE, transaction);
      }
    }
    if (result != null && result.kind() == Result.Kind.EXECUTION) {
      return validateResult(block, transaction, result, endorserIds, reservations);
    }
    return endorserIds.contains(proposal.organizationId())
        ? new Candidate(Verdict.VALID, transaction, -1, Set.of(), Map.of())
        : Candidate.reject(
            ValidityFlag.ENDORSEMENT_MISSING, proposal.organizationId(), transaction);
  }

  private static Transaction decodeTransaction(
      Bundle.Transaction encoded,
      Bundle.@Nullable Session session,
      Limits limits,
      int rulesVersion) {
    require(
        (rulesVersion > 2 && encoded.result().length == 0)
            || encoded.proposal().length + encoded.result().length
                <= limits.getMaxTransactionBytes(),
        "the transaction exceeds max_transaction_bytes");
    Proposal proposal = Proposal.decode(encoded.proposal(), rulesVersion);
    Result result =
        encoded.result().length == 0
            ? null
            : Result.decode(encoded.result(), proposal, rulesVersion);
    require(
        result == null
            || result.ranges().stream().mapToLong(Result.RangeRead::rowLimit).sum()
                <= limits.getMaxRangeRows(),
        "the ranges exceed max_range_rows");
    if (result != null && rulesVersion > 4) {
      checkShape(proposal, result);
    }
    return new Transaction(
        encoded.id(),
        proposal,
        encoded.authorization(),
        session == null ? encoded.session() : session,
        result);
  }

  private static void checkShape(Proposal proposal, Result result) {
    for (Secrets.Payment payment : result.secrets().payments()) {
      List<Secrets.Leg> legs = payment.legs();
      require(
          legs.size() == 1
              || (legs.size() == 2 && legs.getFirst().isDebit() && !legs.getLast().isDebit()),
          "a payment has several legs, but not one debit and then one credit");
    }
    require(result.composition().calls().size() <= MAX_CALL_COUNT, "there are too many calls");
    if (result.kind() == Result.Kind.EXECUTION
        && result.composition().parts().isEmpty()
        && proposal.contractId() == StatefulValidator.IDENTITY_CONTRACT_ID) {
      require(result.secrets().payments().isEmpty(), "the identity contract has a payment");
      for (Secrets.Value value : result.secrets().values()) {
        require(
            value.secret().listReaderIds().equals(List.of(proposal.organizationId())),
            "a secret of the identity contract has another reader than its creator");
      }
    }
  }

  private static Candidate validateResult(
      BlockContext block,
      Transaction transaction,
      Result result,
      Set<Integer> endorserIds,
      Map<Integer, Debit.Source> reservations) {
    Epoch epoch = block.epoch();
    int creatorId = transaction.proposal().organizationId();
    ContractDefinition contract = epoch.findContract(transaction.proposal().contractId());
    if (contract == null
        || contract.getVersion() != result.contractVersion()
        || !matchesComposition(block, transaction.proposal(), result.composition())) {
      return Candidate.reject(ValidityFlag.CONTRACT_MISMATCH, transaction);
    }
    if (!result.requiredOrganizations().contains(creatorId)) {
      return Candidate.reject(ValidityFlag.ENDORSEMENT_MISSING, creatorId, transaction);
    }
    for (int organizationId : result.requiredOrganizations()) {
      if (organizationId == StatefulValidator.MAJORITY_ID
          ? !epoch.isMajority(endorserIds)
          : !endorserIds.contains(organizationId)) {
        return Candidate.reject(ValidityFlag.ENDORSEMENT_MISSING, organizationId, transaction);
      }
    }
    for (int organizationId : result.overridableOrganizations()) {
      if (!endorserIds.contains(organizationId) && !epoch.isMajority(endorserIds)) {
        return Candidate.reject(ValidityFlag.ENDORSEMENT_MISSING, organizationId, transaction);
      }
    }
    List<Composition.Call> calls = result.composition().calls();
    List<Proposal> functions =
        calls.isEmpty()
            ? List.of(transaction.proposal())
            : calls.stream().map(Composition.Call::proposal).toList();
    List<Integer> contractIds =
        calls.isEmpty()
            ? List.of(contract.getId())
            : result.composition().parts().stream().map(Composition.Part::contractId).toList();
    if (!contractIds.stream()
            .allMatch(id -> epoch.isSatisfied(epoch.getContract(id).getPolicy(), endorserIds))
        || !functions.stream()
            .allMatch(
                call ->
                    epoch.mayTransact(
                        creatorId, epoch.getContract(call.contractId()), call.functionId()))) {
      return Candidate.reject(ValidityFlag.POLICY_UNSATISFIED, transaction);
    }
    boolean mayDelete =
        !contractIds.contains(StatefulValidator.IDENTITY_CONTRACT_ID)
            || block.getRulesVersion() < 3;
    return validateKeys(epoch, transaction, result, mayDelete, reservations);
  }

  private static boolean matchesComposition(
      BlockContext block, Proposal proposal, Composition composition) {
    if (composition.parts().isEmpty()) {
      return block.getRulesVersion() < 4 || proposal.contractId() != 0 || !proposal.isAtomic();
    }
    return composition.parts().stream()
        .allMatch(
            part -> {
              ContractDefinition contract = block.epoch().findContract(part.contractId());
              return contract != null && contract.getVersion() == part.version();
            });
  }

  private static Candidate validateKeys(
      Epoch epoch,
      Transaction transaction,
      Result result,
      boolean mayDelete,
      Map<Integer, Debit.Source> reservations) {
    int unguardedKeyIndex = -1;
    Set<Integer> overridingKeyIndexes =
        result.overridableOrganizations().isEmpty() ? Set.of() : new HashSet<>();
    for (int i = 0; i < result.keys().size(); i++) {
      Result.KeyEntry entry = result.keys().get(i);
      List<Integer> guards =
          entry.change() == null
              ? List.of()
              : deriveGuards(epoch.getContract(entry.contractId()), entry.key());
      if (guards == null || (entry.change() instanceof Result.Delete && !mayDelete)) {
        return Candidate.reject(ValidityFlag.KEY_UNWRITABLE, i, transaction);
      }
      if (unguardedKeyIndex < 0 && !result.requiredOrganizations().containsAll(guards)) {
        if (guards.stream().allMatch(result::listsOrganization)) {
          overridingKeyIndexes.add(i);
        } else {
          unguardedKeyIndex = i;
        }
      }
    }
    return new Candidate(
        Verdict.VALID,
        transaction,
        unguardedKeyIndex,
        overridingKeyIndexes,
        Debit.resolveDebits(epoch, result, reservations));
  }

  /** Returns null if {@code key} matches no guard rule. */
  public static @Nullable List<Integer> deriveGuards(ContractDefinition contract, byte[] key) {
    // ISO 8859-1 maps bytes to characters one to one, so a key need not be UTF-8.
    String[] segments = new String(key, ISO_8859_1).split("/", -1);
    ByteString keyType = ByteString.copyFrom(key, 0, segments[0].length());
    for (GuardRule rule : contract.getGuardRulesList()) {
      if (rule.getKeyTypeBytes().equals(keyType)) {
        return parseGuards(rule, segments);
      }
    }
    return null;
  }

  private static @Nullable List<Integer> parseGuards(GuardRule rule, String[] segments) {
    List<Integer> guards = new ArrayList<>();
    for (int index : rule.getOrganizationSegmentsList()) {
      if (index < 0
          || index >= segments.length
          || !ORGANIZATION_ID.matcher(segments[index]).matches()
          || Long.parseLong(segments[index]) > Integer.MAX_VALUE) {
        return null;
      }
      guards.add(Integer.valueOf(segments[index]));
    }
    return guards;
  }
}

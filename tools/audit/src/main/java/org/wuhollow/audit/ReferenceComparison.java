package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AuthorityRules;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.audit.validate.Verdict;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Configuration;

/**
 * Compares the peers' reference indexes, which alone keep an old reference from applying twice,
 * with the replay.
 */
final class ReferenceComparison implements AuditObserver {
  /**
   * A holder's hash, or a sum of those, for each source from which a peer can take the holder. They
   * differ only under rules version 1, whose state keys lack the request hash.
   */
  private record Hashes(long fromBlocks, long fromStateKeys) {
    static final Hashes ZERO = new Hashes(0, 0);

    Hashes addHashes(Hashes other) {
      return new Hashes(fromBlocks + other.fromBlocks, fromStateKeys + other.fromStateKeys);
    }
  }

  private final Findings findings;
  private final List<ReferenceSpan> spans = new ArrayList<>();

  /** By organization ID, since the start of the replay. */
  private final Map<Integer, Hashes> holderSums = new HashMap<>();

  /** Copies of {@link #holderSums} before and after each span. */
  private final Map<Long, Map<Integer, Hashes>> holderSumsByHeight = new HashMap<>();

  /** By organization ID, the holders outside the sums that the replay has not reached. */
  private final Map<Integer, Set<ReferenceSpan.Holder>> unmatchedHolders = new HashMap<>();

  private int rulesVersion;

  ReferenceComparison(Findings findings) {
    this.findings = findings;
  }

  /** Call this before the first block, for a span above the replay's start. */
  void addSpan(ReferenceSpan span) {
    spans.add(span);
    getUnmatchedHolders(span.organizationId()).addAll(span.outsideHolders());
    holderSums.put(span.organizationId(), Hashes.ZERO);
    holderSumsByHeight.put(span.firstHeight() - 1, Map.of());
    holderSumsByHeight.put(span.lastUnhashedHeight(), Map.of());
    holderSumsByHeight.put(span.lastHeight(), Map.of());
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onConfiguration(Configuration configuration) {
    rulesVersion = configuration.getRulesVersion();
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    Transaction transaction = validated.transaction();
    if (transaction == null || !takesReference(transaction.proposal(), validated.verdict())) {
      return;
    }
    int organizationId = transaction.proposal().organizationId();
    if (holderSums.containsKey(organizationId)) {
      Hashes hashes = hashHolder(validated, transaction);
      holderSums.merge(organizationId, hashes, Hashes::addHashes);
      Set<ReferenceSpan.Holder> unmatched = getUnmatchedHolders(organizationId);
      unmatched.remove(new ReferenceSpan.Holder(validated.height(), hashes.fromBlocks));
      unmatched.remove(new ReferenceSpan.Holder(validated.height(), hashes.fromStateKeys));
    }
  }

  private static boolean takesReference(Proposal proposal, Verdict verdict) {
    return !proposal.reference().isEmpty()
        && (isOfRulesVersion1(proposal) ? verdict.isValid() : verdict.isOutcome());
  }

  /** {@code proposal} must have a reference. */
  private static boolean isOfRulesVersion1(Proposal proposal) {
    return proposal.checkedHeight() < 0;
  }

  /** From rules version 5, each customer has references of its own. */
  private ByteString hashReference(Proposal proposal, @Nullable StateValue identity) {
    Optional<String> role =
        rulesVersion < 5 || identity == null || AuthorityRules.isTokenRevocation(proposal)
            ? Optional.empty()
            : findCustomerRole(identity);
    if (role.isEmpty()) {
      return Digest.compute(Digest.REFERENCE_KEY, proposal.reference());
    }
    var digest = new Digest(Digest.CUSTOMER_REFERENCE_KEY);
    digest.addBytes(role.get().substring(role.get().indexOf(':') + 1).getBytes(UTF_8));
    digest.addRaw(proposal.reference());
    return digest.finish();
  }

  private static Optional<String> findCustomerRole(StateValue identity) {
    try {
      return AuthorityRules.findCustomerRole(ClientRecord.parseFrom(identity.value()));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private Hashes hashHolder(ValidatedTransaction validated, Transaction transaction) {
    Proposal proposal = transaction.proposal();
    ByteString key =
        hashReference(proposal, validated.identity()).substring(0, ReferenceSpan.KEY_BYTES);
    int flag = validated.verdict().flag().getNumber();
    LongUnaryOperator hasher =
        requestHash ->
            ReferenceSpan.hashHolder(
                key, validated.getPosition(), flag, requestHash, transaction.id());
    ByteString requestTag = transaction.getSecrets().requestTag();
    ByteString request = requestTag.isEmpty() ? proposal.computeRequestHash() : requestTag;
    long hash = hasher.applyAsLong(request.asReadOnlyByteBuffer().getLong());
    return new Hashes(
        hash,
        isOfRulesVersion1(proposal) ? hasher.applyAsLong(ReferenceSpan.UNKNOWN_REQUEST) : hash);
  }

  @Override
  public void onBlockEnd(long height) {
    holderSumsByHeight.computeIfPresent(height, (_, _) -> Map.copyOf(holderSums));
  }

  @Override
  public void onFinish(long height) {
    for (ReferenceSpan span : spans) {
      if (span.lastHeight() <= height && span.holderSum() != computeExpectedSum(span)) {
        findings.addFailure(
            span.peer(),
            span.firstHeight(),
            "its reference index differs from the re-validated blocks from here to "
                + span.lastHeight());
      }
      span.outsideHolders().stream()
          .filter(getUnmatchedHolders(span.organizationId())::contains)
          .mapToLong(ReferenceSpan.Holder::height)
          .filter(holderHeight -> holderHeight <= height)
          .min()
          .ifPresent(
              holderHeight ->
                  findings.addFailure(
                      span.peer(),
                      holderHeight,
                      "its reference index differs from this re-validated block"));
    }
  }

  private Set<ReferenceSpan.Holder> getUnmatchedHolders(int organizationId) {
    return unmatchedHolders.computeIfAbsent(organizationId, _ -> new HashSet<>());
  }

  private long computeExpectedSum(ReferenceSpan span) {
    Hashes boundary = getSums(span, span.lastUnhashedHeight());
    return (boundary.fromStateKeys - getSums(span, span.firstHeight() - 1).fromStateKeys)
        + (getSums(span, span.lastHeight()).fromBlocks - boundary.fromBlocks);
  }

  private Hashes getSums(ReferenceSpan span, long height) {
    return holderSumsByHeight
        .getOrDefault(height, Map.of())
        .getOrDefault(span.organizationId(), Hashes.ZERO);
  }
}

package org.wuhollow.peer.endorse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.ReaderKey;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/** Collects the secret values of one result at this endorser, and builds its secrets section. */
final class TransactionCipher {
  static final int MAX_VALUE_COUNT = 4_096;

  /** A 128-bit balance and its decimal point. */
  private static final int MAX_NUMBER_LENGTH = 40;

  private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.]*");

  /** A message can quote an amount as it was typed. Its number of groups shows its magnitude. */
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[0-9][0-9.]*+(?:(?:[,'_\\u2019]|\\h(?=[0-9]{3}\\b))[0-9][0-9.]*+)*+");

  /** The caller chooses the commitments, and could make their hash codes collide. */
  private static final Comparator<SecretValue> VALUE_ORDER =
      Comparator.comparing(SecretValue::commitment)
          .thenComparing(SecretValue::envelope, ByteString.unsignedLexicographicalComparator());

  private final MemberSecrets member;
  private final LedgerSnapshot snapshot;
  private final Proposal proposal;
  private final EncryptionSource source;
  private final List<ResultSecrets.Value> newValues = new ArrayList<>();
  private final Map<Integer, ResultSecrets.Value> valuesByArgumentIndex = new HashMap<>();
  private String sealedMessage = "";

  TransactionCipher(
      MemberSecrets member, LedgerSnapshot snapshot, Proposal proposal, EncryptionSource source) {
    this.member = member;
    this.snapshot = snapshot;
    this.proposal = proposal;
    this.source = source;
  }

  SecretCipher forCall(Call call) {
    return new CallCipher(this, member, snapshot, call);
  }

  /** Only the creator's endorser has the text. Indexes are those of the proposal. */
  String getArgumentText(int index) {
    return ((ValueWriter) source).getOpening(index).text().toStringUtf8();
  }

  /** See {@link SecretCipher#sealArgument}. */
  SealedValue sealArgument(int index, int scale, List<Integer> readerIds) {
    SecretHeader header =
        createHeader(
            scale == SecretCipher.TEXT
                ? SecretHeader.BYTE_STRING
                : Objects.checkIndex(scale, SecretHeader.MAX_SCALE + 1),
            readerIds);
    return addValue(index, source.sealArgument(newValues.size(), header, index));
  }

  SealedValue sealAmount(long units, List<Integer> readerIds) {
    return sealText(createHeader(0, readerIds), Long.toString(units), 0);
  }

  /**
   * Returns a rejection's message, encrypted if the creator's member has a key. Up to {@code
   * maxPaddedLength}, its size does not depend on the amounts that it quotes.
   */
  ByteString sealMessage(String message, int maxPaddedLength) {
    if (snapshot.getConfiguration().getEncryptionKeys(proposal.organizationId()).isEmpty()) {
      return ByteString.copyFromUtf8(message);
    }
    Pattern number =
        snapshot.getConfiguration().hasFeature(RulesFeature.GROUPED_NUMBER_PADDING)
            ? GROUPED_NUMBER
            : NUMBER;
    int paddedLength =
        number.matcher(message).replaceAll("0".repeat(MAX_NUMBER_LENGTH)).getBytes(UTF_8).length;
    SecretHeader header =
        createHeader(SecretHeader.BYTE_STRING, List.of(proposal.organizationId()));
    sealedMessage = message;
    return sealText(header, message, Math.min(paddedLength, maxPaddedLength)).getValue().encode();
  }

  /** Returns the message that {@link #sealMessage} encrypted, or the empty string. */
  String getSealedMessage() {
    return sealedMessage;
  }

  /** Encrypts the remaining secret arguments for the creator alone, and builds the section. */
  ResultSecrets buildSecrets(List<TransactionVaults.CallPayments> calls, List<KeyEntry> keys) {
    List<Integer> argumentIndexes = proposal.listSecretArgumentIndexes();

    boolean hasPayments = hasPayments(calls);
    if (argumentIndexes.isEmpty() && !hasPayments) {
      return ResultSecrets.NONE;
    }
    List<ResultSecrets.Value> values = new ArrayList<>();
    argumentIndexes.forEach(
        index -> values.add(findArgument(index).orElseGet(() -> sealForCreator(index))));
    List<Payment> payments = hasPayments ? convertPayments(calls, keys, values) : List.of();
    boolean needsTag = proposal.hasReference() && !argumentIndexes.isEmpty();
    return new ResultSecrets(
        values, payments, needsTag ? source.getRequestTag() : ByteString.EMPTY);
  }

  /** Appends to {@code values} the amounts that it lacks. */
  private static List<Payment> convertPayments(
      List<TransactionVaults.CallPayments> calls,
      List<KeyEntry> keys,
      List<ResultSecrets.Value> values) {
    Map<SecretValue, Integer> valueIndexes = new TreeMap<>(VALUE_ORDER);
    for (int i = 0; i < values.size(); i++) {
      valueIndexes.putIfAbsent(values.get(i).secret(), i);
    }
    List<Payment> converted = new ArrayList<>();
    for (TransactionVaults.CallPayments call : calls) {
      for (SecretEvaluator.Payment payment : call.payments()) {
        int valueIndex =
            payment.value() instanceof SealedValue sealed
                ? findOrAddValue(values, valueIndexes, sealed.getValue())
                : Payment.PUBLIC;
        converted.add(
            new Payment(
                valueIndex, payment.publicUnits(), createLegs(call.contractId(), payment, keys)));
      }
    }
    return converted;
  }

  /** Returns what the other endorsers of {@code result} need. */
  ByteString encodeForwardedValues(TransactionResult result, int passedCallCount) {
    return ForwardedValues.encode(
        result.kind() == ResultKind.REJECTION,
        passedCallCount,
        result.secrets().requestTag(),
        newValues);
  }

  Optional<ResultSecrets.Value> findArgument(int index) {
    return Optional.ofNullable(valuesByArgumentIndex.get(index));
  }

  private static boolean hasPayments(List<TransactionVaults.CallPayments> calls) {
    for (TransactionVaults.CallPayments call : calls) {
      if (!call.payments().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private ResultSecrets.Value sealForCreator(int index) {
    var _ = sealArgument(index, SecretCipher.TEXT, List.of(proposal.organizationId()));
    return newValues.getLast();
  }

  private static int findOrAddValue(
      List<ResultSecrets.Value> values, Map<SecretValue, Integer> indexes, SecretValue secret) {
    return indexes.computeIfAbsent(
        secret,
        _ -> {
          values.add(new ResultSecrets.Value(ResultSecrets.Value.NO_ARGUMENT, secret));
          return values.size() - 1;
        });
  }

  private static List<Payment.Leg> createLegs(
      int contractId, SecretEvaluator.Payment payment, List<KeyEntry> keys) {
    List<Payment.Leg> legs = new ArrayList<>(2);
    if (payment.debitedKey() != null) {
      ByteString key = StateKeys.create(contractId, GuardRule.toDebitKey(payment.debitedKey()));
      legs.add(new Payment.Leg(ResultConverter.findChangedKey(keys, key), true));
    }
    if (payment.creditedKey() != null) {
      ByteString key = StateKeys.create(contractId, payment.creditedKey());
      legs.add(new Payment.Leg(ResultConverter.findChangedKey(keys, key), false));
    }

    return legs;
  }

  private SealedValue sealText(SecretHeader header, String text, int paddedLength) {
    return addValue(
        ResultSecrets.Value.NO_ARGUMENT,
        source.sealText(newValues.size(), header, ByteString.copyFromUtf8(text), paddedLength));
  }

  private SealedValue addValue(int argumentIndex, SealedValue value) {
    if (newValues.size() == MAX_VALUE_COUNT) {
      throw new IllegalArgumentException(
          "a transaction has at most " + MAX_VALUE_COUNT + " new secret values");
    }
    newValues.add(new ResultSecrets.Value(argumentIndex, value.getValue()));
    if (argumentIndex != ResultSecrets.Value.NO_ARGUMENT) {
      valuesByArgumentIndex.putIfAbsent(argumentIndex, newValues.getLast());
    }
    return value;
  }

  /** Gives each reader its newest key, and makes the creator the writer. */
  private SecretHeader createHeader(int type, List<Integer> readerIds) {
    if (!readerIds.contains(proposal.organizationId())
        || !Ordering.natural().isStrictlyOrdered(readerIds)) {
      throw new IllegalArgumentException(
          "the readers " + readerIds + " must ascend, and include the caller");
    }
    NetworkConfiguration configuration = snapshot.getConfiguration();
    List<ReaderKey> readers = new ArrayList<>(readerIds.size());
    for (int id : readerIds) {
      int keyCount = configuration.getEncryptionKeys(id).size();
      if (keyCount == 0) {
        throw new ContractRejection(
            configuration.getOrganizationName(id)
                + " has no encryption key, so it cannot read a secret");
      }
      readers.add(new ReaderKey(id, keyCount - 1));
    }
    return new SecretHeader(type, readers, readerIds.indexOf(proposal.organizationId()));
  }
}

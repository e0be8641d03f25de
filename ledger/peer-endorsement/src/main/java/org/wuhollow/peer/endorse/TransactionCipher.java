package org.wuhollow.peer.endorse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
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
final class TransactionCipher implements SecretCipher {
  static final int MAX_VALUE_COUNT = 4_096;

  /** A 128-bit balance and its decimal point. */
  private static final int MAX_NUMBER_LENGTH = 40;

  private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.]*");

  private final MemberSecrets member;
  private final LedgerSnapshot snapshot;
  private final Proposal proposal;
  private final EncryptionSource source;
  private final List<ResultSecrets.Value> newValues = new ArrayList<>();
  private String sealedMessage = "";

  TransactionCipher(
      MemberSecrets member, LedgerSnapshot snapshot, Proposal proposal, EncryptionSource source) {
    this.member = member;
    this.snapshot = snapshot;
    this.proposal = proposal;
    this.source = source;
  }

  @Override
  public boolean hasKeysOf(int organizationId) {
    return organizationId == member.keyring().getOrganizationId();
  }

  @Override
  public SecretReader getCallerReader() {
    return member.createReader(snapshot, proposal.contractId());
  }

  @Override
  public String getArgumentText(int index) {
    return ((ValueWriter) source).getOpening(index).text().toStringUtf8();
  }

  @Override
  public Value decodeValue(byte[] encoded) {
    SecretValue value =
        MemberSecrets.tryDecode(encoded)
            .orElseThrow(() -> new ContractRejection("a stored secret amount is malformed"));
    return SealedValue.ofEncrypted(value, member.keyring(), snapshot.getConfiguration());
  }

  @Override
  public Value sealArgument(int index, int scale, List<Integer> readerIds) {
    SecretHeader header =
        createHeader(
            scale == TEXT
                ? SecretHeader.BYTE_STRING
                : Objects.checkIndex(scale, SecretHeader.MAX_SCALE + 1),
            readerIds);
    return addValue(index, source.sealArgument(newValues.size(), header, index));
  }

  @Override
  public Value sealAmount(long units, List<Integer> readerIds) {
    return sealText(createHeader(0, readerIds), Long.toString(units), 0);
  }

  @Override
  public List<Integer> listGuardIds(String accountKey, boolean isDebited) {
    OrganizationSet guards = deriveGuards(accountKey);
    if (guards == null
        || (isDebited && !guards.equals(deriveGuards(GuardRule.toDebitKey(accountKey))))) {
      throw new IllegalStateException(
          "account " + accountKey + " needs a guard rule, and an equal one for its debits");
    }
    return guards.toList();
  }

  @Override
  public BigInteger getBalance(String accountKey) {
    return member.findBalance(snapshot, createStateKey(accountKey)).orElse(BigInteger.ZERO);
  }

  /**
   * Returns a rejection's message, encrypted if the creator's member has a key. Up to {@code
   * maxPaddedLength}, its size does not depend on the amounts that it quotes.
   */
  ByteString sealMessage(String message, int maxPaddedLength) {
    if (snapshot.getConfiguration().getEncryptionKeys(proposal.organizationId()).isEmpty()) {
      return ByteString.copyFromUtf8(message);
    }
    int paddedLength =
        NUMBER.matcher(message).replaceAll("0".repeat(MAX_NUMBER_LENGTH)).getBytes(UTF_8).length;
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
  ResultSecrets buildSecrets(List<SecretEvaluator.Payment> payments, List<KeyEntry> keys) {
    List<Integer> argumentIndexes = proposal.listSecretArgumentIndexes();
    if (argumentIndexes.isEmpty() && payments.isEmpty()) {
      return ResultSecrets.NONE;
    }
    List<ResultSecrets.Value> values = new ArrayList<>();
    argumentIndexes.forEach(index -> values.add(getOrSealArgument(index)));
    List<Payment> converted = new ArrayList<>(payments.size());
    for (SecretEvaluator.Payment payment : payments) {
      int valueIndex =
          payment.value() instanceof SealedValue sealed
              ? findOrAddValue(values, sealed.getValue())
              : Payment.PUBLIC;
      converted.add(new Payment(valueIndex, payment.publicUnits(), createLegs(payment, keys)));
    }
    boolean needsTag = proposal.hasReference() && !argumentIndexes.isEmpty();
    return new ResultSecrets(
        values, converted, needsTag ? source.getRequestTag() : ByteString.EMPTY);
  }

  /** Returns the outflows that this endorser must reserve, in key order. */
  List<Reservations.Outflow> selectArbitratedOutflows(
      Map<String, SecretEvaluator.Outflow> outflowsByAccountKey, List<KeyEntry> keys) {
    if (outflowsByAccountKey.isEmpty()) {
      return List.of();
    }
    GuardRules rules = snapshot.getConfiguration().getGuardRules(proposal.contractId());
    List<Reservations.Outflow> selected = new ArrayList<>(1);
    outflowsByAccountKey.forEach(
        (accountKey, outflow) -> {
          int keyIndex = findChangedKey(keys, GuardRule.toDebitKey(accountKey));
          ByteString debitKey = keys.get(keyIndex).stateKey();
          if (hasKeysOf(rules.findArbiter(debitKey))) {
            selected.add(
                new Reservations.Outflow(debitKey, keyIndex, outflow.balance(), outflow.units()));
          }
        });
    selected.sort(Comparator.comparingInt(Reservations.Outflow::keyIndex));
    return selected;
  }

  /** Returns what the other endorsers of {@code result} need. */
  ByteString encodeForwardedValues(TransactionResult result) {
    return ForwardedValues.encode(
        result.kind() == ResultKind.REJECTION, result.secrets().requestTag(), newValues);
  }

  private ResultSecrets.Value getOrSealArgument(int index) {
    for (ResultSecrets.Value value : newValues) {
      if (value.argumentIndex() == index) {
        return value;
      }
    }
    var _ = sealArgument(index, TEXT, List.of(proposal.organizationId()));
    return newValues.getLast();
  }

  private static int findOrAddValue(List<ResultSecrets.Value> values, SecretValue secret) {
    for (int i = 0; i < values.size(); i++) {
      if (values.get(i).secret().equals(secret)) {
        return i;
      }
    }
    values.add(new ResultSecrets.Value(ResultSecrets.Value.NO_ARGUMENT, secret));
    return values.size() - 1;
  }

  private List<Payment.Leg> createLegs(SecretEvaluator.Payment payment, List<KeyEntry> keys) {
    List<Payment.Leg> legs = new ArrayList<>(2);
    if (payment.debitedKey() != null) {
      legs.add(
          new Payment.Leg(findChangedKey(keys, GuardRule.toDebitKey(payment.debitedKey())), true));
    }
    if (payment.creditedKey() != null) {
      legs.add(new Payment.Leg(findChangedKey(keys, payment.creditedKey()), false));
    }

    return legs;
  }

  private int findChangedKey(List<KeyEntry> keys, String key) {
    int index =
        Collections.binarySearch(
            Lists.transform(keys, KeyEntry::stateKey), createStateKey(key), StateKeys::compare);
    if (index < 0 || keys.get(index).change() == null) {
      throw new IllegalArgumentException("key " + key + " of a payment is not changed");
    }
    return index;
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

  private @Nullable OrganizationSet deriveGuards(String key) {
    return snapshot
        .getConfiguration()
        .getGuardRules(proposal.contractId())
        .deriveGuards(createStateKey(key));
  }

  private ByteString createStateKey(String key) {
    return StateKeys.create(proposal.contractId(), key);
  }
}

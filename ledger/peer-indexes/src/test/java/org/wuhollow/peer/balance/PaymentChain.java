package org.wuhollow.peer.balance;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.ReaderKey;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.GuardRule;

/**
 * A chain of payments between accounts {@code owned/<guard>/<name>}, with a model of their sums.
 */
public final class PaymentChain {
  private final TestChain chain;
  private final Map<Integer, List<EncryptionKey>> privateKeys = new HashMap<>();
  private final Map<String, TreeMap<Long, BigInteger>> sumsByHeight = new HashMap<>();
  private final List<TestTransaction> pendingTransactions = new ArrayList<>();
  private long saltNumber;

  /** Starts under rules version 3, and then activates payments and the keys of members 1 and 2. */
  public PaymentChain() {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .setRulesVersion(3)
        .getContractsBuilderList()
        .getLast()
        .addGuardRules(GuardRule.newBuilder().setKeyType("owned-debit").addOrganizationSegments(1));
    chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    chain.appendEmptyBlocks(30);
    chain.appendUpdate(next -> next.setRulesVersion(ResultSecrets.MIN_RULES_VERSION));
    rotateKey(1);
    rotateKey(2);
  }

  public TestChain getChain() {
    return chain;
  }

  public EncryptionKey rotateKey(int organizationId) {
    List<EncryptionKey> keys = privateKeys.computeIfAbsent(organizationId, _ -> new ArrayList<>());
    EncryptionKey key =
        EncryptionKey.fromSeed(new Hash(0, organizationId, keys.size(), 0).toByteArray());
    keys.add(key);
    chain.appendUpdate(
        next -> {
          next.getOrganizationsBuilder(organizationId - 1).addEncryptionKeys(key.getPublicKey());
          return next;
        });
    return key;
  }

  /** Returns the keys that the member has so far. */
  public Keyring createKeyring(int organizationId) {
    return new Keyring(organizationId, privateKeys.get(organizationId));
  }

  /** Adds a valid payment for the next block, which member 2 encrypts for both members. */
  void addPayment(String payer, String payee, long units) {
    addTransaction(payer, payee, 0, sealAmount(units, 1, 2));
    recordPayment(payer, payee, units);
  }

  void addPublicPayment(String payer, String payee, long units) {
    addTransaction(payer, payee, units, null);
    recordPayment(payer, payee, units);
  }

  void addInvalidPayment(String payer, String payee, long units) {
    addTransaction(payer, payee, 0, sealAmount(units, 1, 2)).addRead("owned/" + payee, 7);
  }

  /** Adds a valid payment whose readers omit member 1. */
  void addUnreadablePayment(String payer, String payee) {
    addTransaction(payer, payee, 0, sealAmount(1, 2));
  }

  void appendBlock() {
    chain.appendBundles(
        pendingTransactions.isEmpty()
            ? List.of()
            : List.of(chain.endorse(pendingTransactions).encode()));
    pendingTransactions.clear();
  }

  BigInteger getExpectedSum(String account, long height) {
    var entry = sumsByHeight.getOrDefault(account, new TreeMap<>()).floorEntry(height);
    return entry == null ? BigInteger.ZERO : entry.getValue();
  }

  private void recordPayment(String payer, String payee, long units) {
    recordLeg(payer, -units);
    recordLeg(payee, units);
  }

  private void recordLeg(String account, long signedUnits) {
    long height = chain.getHeight() + 1;
    BigInteger sum = getExpectedSum(account, height).add(BigInteger.valueOf(signedUnits));
    sumsByHeight.computeIfAbsent(account, _ -> new TreeMap<>()).put(height, sum);
  }

  private SecretValue sealAmount(long units, int... readerIds) {
    List<ReaderKey> readers =
        IntStream.of(readerIds)
            .mapToObj(id -> new ReaderKey(id, privateKeys.get(id).size() - 1))
            .toList();
    ByteString valueKey =
        new Hash(++saltNumber, 0, 0, 0).toByteString().substring(0, Opening.VALUE_KEY_BYTES);
    return createKeyring(2)
        .sealValue(
            chain.getConfiguration(),
            new SecretHeader(2, readers, readers.size() - 1),
            Opening.ofAmount(valueKey, units, 2));
  }

  private TestTransaction addTransaction(
      String payer, String payee, long publicUnits, SecretValue secret) {
    // A debit key sorts before every account key.
    var payment =
        new Payment(
            secret == null ? Payment.PUBLIC : 0,
            publicUnits,
            List.of(new Payment.Leg(0, true), new Payment.Leg(1, false)));
    List<ResultSecrets.Value> values =
        secret == null
            ? List.of()
            : List.of(new ResultSecrets.Value(ResultSecrets.Value.NO_ARGUMENT, secret));
    IntStream.rangeClosed(1, TestChain.ORGANIZATION_COUNT)
        .forEach(peerId -> chain.setReservation(peerId, new Reservation(peerId, 0, List.of())));
    pendingTransactions.add(
        new TestTransaction(++saltNumber, chain.getHeight() + 2)
            .setMembersVersion(chain.getConfiguration().getMembersVersion())
            .addChange("owned-debit/" + payer, new Change.Write(ByteString.EMPTY, null))
            .addWrite("owned/" + payee, 0)
            .setSecrets(new ResultSecrets(values, List.of(payment), ByteString.EMPTY)));
    return pendingTransactions.getLast();
  }
}

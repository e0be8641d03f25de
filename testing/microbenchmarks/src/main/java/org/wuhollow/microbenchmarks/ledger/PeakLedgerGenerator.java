package org.wuhollow.microbenchmarks.ledger;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;

/**
 * Generates input for {@code bench validate}: blocks as 14 organizations of 4 peers produce them at
 * 100,000 transactions a second, with keys, values and a mix shaped like those of
 * harvest-peak.yaml. Arguments: a new directory, key count, transaction count, base port.
 */
public final class PeakLedgerGenerator {
  private static final int ORGANIZATION_COUNT = 14;
  private static final int WAREHOUSE_COUNT = 5;
  private static final int BANK_ID = ORGANIZATION_COUNT;
  private static final int ACCOUNT_COUNT = 10_000;
  private static final int IDENTITIES_PER_ORGANIZATION = 72;
  private static final int BLOCK_BUNDLES = 70;
  private static final int BUNDLE_TRANSACTIONS = 70;
  private static final int RECEIPT_BYTES = 34;
  private static final long SERIAL_PADDING = 1_000_000_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);

  /** Of the preloaded receipts, by number. */
  private final long[] versions;

  private final byte[] holderIds;

  /** Receipts that splits create count from here. */
  private int nextReceiptNumber;

  private PeakLedgerGenerator(int receiptCount) {
    versions = new long[receiptCount];
    Arrays.fill(versions, Versions.INITIAL);
    holderIds = new byte[receiptCount];
    for (int number = 0; number < receiptCount; number++) {
      holderIds[number] = (byte) drawOrganizationId();
    }
    nextReceiptNumber = receiptCount;
  }

  public static void main(String[] arguments) throws Exception {
    var generator = new PeakLedgerGenerator(Integer.parseInt(arguments[1]));
    var contract =
        ContractDefinition.newBuilder()
            .setId(GeneratedLedger.CONTRACT_ID)
            .setName("generated")
            .setVersion(1)
            .setPolicy(Policies.requireAny(3))
            .addGuardRules(GuardRule.newBuilder().setKeyType("receipt").addOrganizationSegments(1))
            .addGuardRules(
                GuardRule.newBuilder()
                    .setKeyType("account")
                    .addAllOrganizationSegments(List.of(1, 2)));
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            Path.of(arguments[0]),
            new NetworkSpecification()
                .setOrganizationCount(ORGANIZATION_COUNT)
                .setPeersPerOrganization(4)
                .setOrdererCount(1)
                .setBasePort(Integer.parseInt(arguments[3]))
                .setContracts(List.of(contract.build()))
                .setInitialStateWriter(
                    (_, target) -> generator.writeInitialState(target.getInitialStateFile())));
    try (var generated = new GeneratedLedger(cluster)) {
      long blockCount =
          Math.ceilDiv(Long.parseLong(arguments[2]), BLOCK_BUNDLES * BUNDLE_TRANSACTIONS);
      for (long height = 1; height <= blockCount; height++) {
        generated
            .getLedger()
            .submitBlock(generated.createBlockOfBundles(generator.drawBundles(height)));
      }
      generated.getLedger().awaitCommit();
      for (byte flag : generated.getLedger().readBlock(blockCount).getFlags()) {
        if (flag != ValidityFlag.VALID_VALUE) {
          throw new IllegalStateException(
              "a generated transaction is " + ValidityFlag.forNumber(flag));
        }
      }
    }
  }

  private Hash writeInitialState(Path file) {
    try (var writer = new StateFileWriter(LocalFileSystem.INSTANCE, file)) {
      Map<ByteString, ByteString> valueByKey = new TreeMap<>(StateKeys::compare);
      for (int number = 0; number < ORGANIZATION_COUNT * IDENTITIES_PER_ORGANIZATION; number++) {
        valueByKey.put(
            StateKeys.createIdentityKey(
                1 + number % ORGANIZATION_COUNT, "bench-" + number / ORGANIZATION_COUNT),
            drawValue(60));
      }
      for (int number = 0; number < ACCOUNT_COUNT; number++) {
        valueByKey.put(createAccountKey(number), IntegerValues.encode(1L << 50));
      }
      valueByKey.forEach(
          (key, value) ->
              writer.add(new StateRecord(key, Versions.INITIAL, OrganizationSet.EMPTY, value)));
      for (int first = 0; first < WAREHOUSE_COUNT; first++) {
        for (int number = first; number < versions.length; number += WAREHOUSE_COUNT) {
          writer.add(
              new StateRecord(
                  createReceiptKey(number),
                  Versions.INITIAL,
                  OrganizationSet.of(holderIds[number]),
                  drawValue(RECEIPT_BYTES)));
        }
      }
      return writer.finish();
    }
  }

  private List<List<BundleFactory.Request>> drawBundles(long height) {
    List<List<BundleFactory.Request>> bundles = new ArrayList<>();
    for (int index = 0; bundles.size() < BLOCK_BUNDLES; ) {
      int creatorId = drawOrganizationId();
      List<BundleFactory.Request> requests = new ArrayList<>();
      while (requests.size() < BUNDLE_TRANSACTIONS) {
        requests.add(drawRequest(creatorId, Versions.of(height, index++)));
      }
      bundles.add(requests);
    }
    return bundles;
  }

  /** Each request rewrites a receipt. Of 13, 3 also move money, and 1 creates two receipts. */
  private BundleFactory.Request drawRequest(int creatorId, long version) {
    int number = random.nextInt(versions.length);
    while (holderIds[number] != creatorId) {
      number = (number + 1) % versions.length;
    }
    int holderId = drawOrganizationId();
    var required = OrganizationSet.of(creatorId, holderId, getWarehouseId(number));
    Map<ByteString, KeyEntry> keys = new TreeMap<>(StateKeys::compare);
    addReceiptWrite(keys, number, versions[number], holderId);
    versions[number] = version;
    holderIds[number] = (byte) holderId;
    int kind = random.nextInt(13);
    for (int ownerId : List.of(creatorId, holderId)) {
      if (kind < 3) {
        int account =
            random.nextInt(ACCOUNT_COUNT / ORGANIZATION_COUNT) * ORGANIZATION_COUNT + ownerId - 1;
        var delta = new Delta(random.nextInt(-10_000_000, 10_000_000), 0, Long.MAX_VALUE);
        ByteString key = createAccountKey(account);
        keys.put(key, new KeyEntry(key, KeyEntry.NOT_READ, new Change.Add(List.of(delta))));
        required = required.with(BANK_ID);
      } else if (kind == 3) {
        required = required.with(getWarehouseId(nextReceiptNumber));
        addReceiptWrite(keys, nextReceiptNumber++, Versions.ABSENT, holderId);
      }
    }
    while (required.size() < 3) {
      required = required.with(drawOrganizationId());
    }
    return new BundleFactory.Request(
        creatorId,
        "bench-" + random.nextInt(IDENTITIES_PER_ORGANIZATION),
        List.of(
            "elevator" + getWarehouseId(number),
            Integer.toString(number / WAREHOUSE_COUNT),
            "trader" + holderId),
        new TransactionResult(
            1,
            Versions.INITIAL,
            required,
            List.copyOf(keys.values()),
            List.of(),
            List.of(),
            ByteString.EMPTY));
  }

  private void addReceiptWrite(
      Map<ByteString, KeyEntry> keys, int number, long readVersion, int holderId) {
    ByteString key = createReceiptKey(number);
    keys.put(
        key,
        new KeyEntry(
            key,
            readVersion,
            new Change.Write(drawValue(RECEIPT_BYTES), OrganizationSet.of(holderId))));
  }

  private int drawOrganizationId() {
    return 1 + random.nextInt(ORGANIZATION_COUNT);
  }

  private ByteString drawValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return ByteString.copyFrom(value);
  }

  private static int getWarehouseId(int receiptNumber) {
    return 1 + receiptNumber % WAREHOUSE_COUNT;
  }

  private static ByteString createReceiptKey(int number) {
    String serial = Long.toString(SERIAL_PADDING + number / WAREHOUSE_COUNT).substring(1);
    return StateKeys.create(
        GeneratedLedger.CONTRACT_ID, "receipt/" + getWarehouseId(number) + "/" + serial);
  }

  private static ByteString createAccountKey(int number) {
    int ownerId = 1 + number % ORGANIZATION_COUNT;
    return StateKeys.create(
        GeneratedLedger.CONTRACT_ID, "account/" + BANK_ID + "/" + ownerId + "/USD/a" + number);
  }
}

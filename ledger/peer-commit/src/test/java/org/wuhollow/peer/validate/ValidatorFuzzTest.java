package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ByteMutator;

/**
 * Mutates proposals and results before they are endorsed, as lying endorsers could, and bundles
 * afterwards. The peer and the audit must give equal flags and commit hashes.
 */
class ValidatorFuzzTest {
  private static final int BUNDLES_PER_BLOCK = 6;
  private static final int TRANSACTIONS_PER_BUNDLE = 50;

  private static final ByteString ARGUMENT = ByteString.copyFromUtf8("exactly 16 bytes");

  private final Random random = new Random(1);
  private final ByteMutator mutator = new ByteMutator(random);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void peerAndAuditAgreeOnMutatedTransactions(int rulesVersion) throws Exception {
    Set<ValidityFlag> flags = EnumSet.noneOf(ValidityFlag.class);
    for (int i = ByteMutator.scaleIterationCount(1); i > 0; i--) {
      compareOnChain(TestChain.createWithRulesVersion(rulesVersion), flags);
    }
    assertThat(flags)
        .contains(
            ValidityFlag.VALID,
            ValidityFlag.MALFORMED,
            ValidityFlag.BAD_ENDORSEMENT,
            ValidityFlag.KEY_UNWRITABLE,
            ValidityFlag.RANGE_CONFLICT,
            ValidityFlag.GUARD_MISSING,
            rulesVersion < 5 ? ValidityFlag.DELTA_OUT_OF_BOUNDS : ValidityFlag.READ_CONFLICT);
  }

  private void compareOnChain(TestChain chain, Set<ValidityFlag> flags) throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      for (long height = 1; height <= 80; height++) {
        List<ByteString> bundles = new ArrayList<>();
        for (int i = 0; i < BUNDLES_PER_BLOCK; i++) {
          bundles.add(createBundle(chain, TRANSACTIONS_PER_BUNDLE));
          bundles.add(mutateBundle(createBundle(chain, 1 + random.nextInt(2))));
        }
        chain.appendBundles(bundles);
        ledger.catchUp();
        flags.addAll(ledger.getFlags(height));
      }
      ledger.assertAuditAgrees();
    }
  }

  /** Keeps what orderers check: a transaction count that fits into a block. */
  private ByteString mutateBundle(ByteString bundle) {
    ByteString mutated = mutator.mutateBytes(bundle);
    try {
      return Bundle.readTransactionCount(mutated) <= 1_000 ? mutated : bundle;
    } catch (MalformedDataException e) {
      return bundle;
    }
  }

  private ByteString createBundle(TestChain chain, int transactionCount) {
    List<BundleEntry.Transaction> entries = new ArrayList<>();
    for (int i = 0; i < transactionCount; i++) {
      int contractId = random.nextInt(4) == 0 ? 0 : TestChain.CONTRACT_ID;
      ByteString proposal = createProposal(contractId, chain.getHeight() + 1);
      ByteString result = createResult(contractId);
      int target = random.nextInt(8);
      entries.add(
          new BundleEntry.Transaction(
              new Hash(random.nextLong(), 0, 0, 0).toByteString().substring(0, Proposal.SALT_BYTES),
              target < 2 ? mutator.mutateBytes(proposal) : proposal,
              chain.getConfiguration().getRulesVersion() > 1 && random.nextBoolean()
                  ? new Authorization.RecordedDelegation(i)
                  : new Authorization.Direct(ByteString.copyFrom(new byte[64])),
              target > 2 ? mutator.mutateBytes(result) : result));
    }
    return chain.endorseEntries(entries, _ -> new int[] {1, 2}).encode();
  }

  private ByteString createProposal(int contractId, long height) {
    ByteString reference =
        random.nextInt(4) == 0
            ? ByteString.copyFromUtf8(
                random.nextBoolean()
                    ? "r" + random.nextInt(500)
                    : new UUID(-1, random.nextInt(500)).toString())
            : ByteString.EMPTY;
    List<Optional<ByteString>> arguments =
        List.of(Optional.empty(), Optional.of(reference), Optional.of(ARGUMENT));
    return new Proposal(
            1,
            "user",
            contractId,
            0,
            arguments,
            reference,
            1,
            height + random.nextInt(21),
            reference.isEmpty() || random.nextBoolean()
                ? Proposal.UNCHECKED
                : Math.max(0, height - random.nextInt(24)))
        .encode();
  }

  private ByteString createResult(int contractId) {
    if (random.nextInt(10) == 0) {
      return TransactionResult.createRecord(ResultKind.REJECTION, 1, 0, "no").encode();
    }
    List<KeyEntry> keys = new ArrayList<>();
    for (String prefix :
        contractId == 0 ? List.of("client/1/", "client/2/") : List.of("open/", "owned/2/")) {
      ByteString key = StateKeys.create(contractId, prefix + random.nextInt(10));
      keys.add(new KeyEntry(key, random.nextInt(10) == 0 ? 0 : KeyEntry.NOT_READ, drawChange()));
    }
    ByteString startKey = ByteString.copyFromUtf8("p");
    ByteString endKey = random.nextBoolean() ? ByteString.EMPTY : ByteString.copyFromUtf8("q");
    var range = new RangeRead(startKey, endKey, 100, new RangeHasher().finish());
    return new TransactionResult(
            1,
            0,
            OrganizationSet.of(1, 2),
            keys,
            random.nextInt(4) == 0 ? List.of(range) : List.of(),
            List.of(new Event(startKey, endKey)),
            endKey,
            ResultKind.EXECUTION,
            random.nextInt(8) == 0 ? new TimeBounds(20, 60) : TimeBounds.UNBOUNDED)
        .encode(List.of(Optional.empty(), Optional.empty(), Optional.of(ARGUMENT)));
  }

  private Change drawChange() {
    return switch (random.nextInt(7)) {
      case 0 -> new Change.Delete();
      case 1 -> new Change.Write(IntegerValues.encode(5), OrganizationSet.of(2));
      case 2, 3 -> new Change.Add(List.of(new Delta(-3, 0, Long.MAX_VALUE), new Delta(1, -9, 9)));
      case 4 -> new Change.Write(ARGUMENT.concat(IntegerValues.encode(1)), null);
      default -> new Change.Write(IntegerValues.encode(random.nextInt(10)), null);
    };
  }
}

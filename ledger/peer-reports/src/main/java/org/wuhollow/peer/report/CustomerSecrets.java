package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.ConfinedReader;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Decides which secrets of committed transactions a confined identity may read. An encrypted value
 * does not say whose it is, so the decision rests on the peer's own blocks. Thread-safe.
 */
public final class CustomerSecrets {
  private static final int MAX_BLOCK_COUNT = 64;
  private final LongFunction<Optional<StoredBlock>> blocks;

  public CustomerSecrets(LongFunction<Optional<StoredBlock>> blocks) {
    this.blocks = blocks;
  }

  /** Returns the indexes of the request's secrets that may be revealed. */
  BitSet selectSecrets(
      NetworkConfiguration configuration, Confinement confinement, RevealRequest request) {
    Map<Long, List<Integer>> indexesByHeight = new TreeMap<>();
    for (int index = 0;
        index < Math.min(request.getPositionsCount(), request.getSecretsCount());
        index++) {
      indexesByHeight
          .computeIfAbsent(Versions.getHeight(request.getPositions(index)), _ -> new ArrayList<>())
          .add(index);
    }
    if (indexesByHeight.size() > MAX_BLOCK_COUNT) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              "the positions name "
                  + indexesByHeight.size()
                  + " blocks; the limit is "
                  + MAX_BLOCK_COUNT)
          .asRuntimeException();
    }
    var selected = new BitSet();
    indexesByHeight.forEach(
        (height, indexes) -> {
          StoredBlock block =
              blocks
                  .apply(height)
                  .orElseThrow(
                      () ->
                          Status.UNAVAILABLE
                              .withDescription("the peer lacks block " + height)
                              .asRuntimeException());
          IntSummaryStatistics range =
              indexes.stream()
                  .mapToInt(index -> Versions.getTransactionIndex(request.getPositions(index)))
                  .summaryStatistics();
          Map<Integer, StoredTransaction> transactions = new HashMap<>();
          StoredTransaction.decodeRange(block, range.getMin(), range.getMax() + 1)
              .forEach(stored -> transactions.put(stored.index(), stored));
          Map<Integer, Set<ByteString>> secretsByTransaction = new HashMap<>();
          for (int index : indexes) {
            selected.set(
                index,
                secretsByTransaction
                    .computeIfAbsent(
                        Versions.getTransactionIndex(request.getPositions(index)),
                        transactionIndex ->
                            listSecrets(
                                configuration, confinement, transactions.get(transactionIndex)))
                    .contains(request.getSecrets(index)));
          }
        });
    return selected;
  }

  private Set<ByteString> listSecrets(
      NetworkConfiguration configuration,
      Confinement confinement,
      @Nullable StoredTransaction stored) {
    // Sorted, since other members choose the bytes, and could make their hash codes collide.
    Set<ByteString> secrets = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    // Under any other flag the result can lack endorsements, and so hold copies of any secrets.
    if (stored == null
        || (stored.flag() != ValidityFlag.VALID && stored.flag() != ValidityFlag.REJECTED)) {
      return secrets;
    }
    BundleEntry.Transaction entry = Objects.requireNonNull(stored.entry());
    Proposal proposal = Proposal.decode(entry.proposal());
    TransactionResult result = TransactionResult.decode(proposal, entry.result());
    if (proposal.organizationId() == confinement.organizationId()
        && proposal.identity().equals(confinement.identity())) {
      result.secrets().values().forEach(value -> secrets.add(value.secret().encode()));
      if (stored.flag() == ValidityFlag.REJECTED) {
        secrets.add(result.returnValue());
      }
    }
    listPaidValueIndexes(configuration, confinement, result).stream()
        .forEach(index -> secrets.add(result.secrets().values().get(index).secret().encode()));
    for (KeyEntry key : result.keys()) {
      if (key.change() instanceof Change.Write write) {
        OrganizationSet guards =
            configuration
                .getGuardRules(StateKeys.getContractId(key.stateKey()))
                .deriveGuards(key.stateKey());
        boolean isGuarded = guards != null && guards.contains(confinement.organizationId());
        for (SecretAmount.Stored secret :
            listRecordSecrets(configuration, confinement, key.stateKey(), write.value())) {
          // Other guards can copy any secret into a record, but its writer knows it anyway.
          if (isGuarded || secret.isWrittenBy(proposal.organizationId())) {
            secrets.add(UnsafeByteOperations.unsafeWrap(secret.encoded()));
          }
        }
      }
    }
    return secrets;
  }

  /** Returns the secrets that the contract's formatter reads for the customer. */
  private List<SecretAmount.Stored> listRecordSecrets(
      NetworkConfiguration configuration,
      Confinement confinement,
      ByteString stateKey,
      ByteString value) {
    List<SecretAmount.Stored> secrets = new ArrayList<>();
    var recorder =
        new SecretReader() {
          @Override
          public OptionalLong findUnits(byte[] encrypted) {
            secrets.add(new SecretAmount.Stored(encrypted));
            return OptionalLong.empty();
          }

          @Override
          public Optional<String> findText(byte[] encrypted) {
            secrets.add(new SecretAmount.Stored(encrypted));
            return Optional.empty();
          }
        };
    var _ =
        Confinement.getFormatter(configuration, stateKey)
            .formatValue(
                StateKeys.getContractKey(stateKey).toStringUtf8(),
                value.toByteArray(),
                Integer::toString,
                new ConfinedReader(recorder, confinement.organizationId(), confinement.customer()));
    return secrets;
  }

  /** Returns the values that the result pays from or to an account of the customer. */
  private static BitSet listPaidValueIndexes(
      NetworkConfiguration configuration, Confinement confinement, TransactionResult result) {
    // Many legs can name one key, at a byte each.
    Map<Integer, Boolean> isCustomerAccountByKeyIndex = new HashMap<>();
    Function<Integer, Boolean> accountTest =
        index ->
            confinement.isCustomerAccount(
                configuration, AccountKeys.getAccountKey(result.keys().get(index).stateKey()));
    var valueIndexes = new BitSet();
    for (Payment payment : result.secrets().payments()) {
      for (Payment.Leg leg : payment.legs()) {
        if (!payment.isPublic()
            && isCustomerAccountByKeyIndex.computeIfAbsent(leg.keyIndex(), accountTest)) {
          valueIndexes.set(payment.valueIndex());
        }
      }
    }
    return valueIndexes;
  }
}

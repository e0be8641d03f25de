package org.wuhollow.peer.report;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Posting;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.CallsByKey;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.history.AccountHistory;
import org.wuhollow.peer.history.CallDeltas;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * Describes the transactions that the history names by version, from their blocks. {@code
 * decrypter} decides which secret arguments are shown. For one report.
 */
final class OriginReader {
  private record Transaction(
      long version,
      long blockTimeMs,
      Hash id,
      Proposal proposal,
      TransactionResult result,
      List<ExecutedCall> calls,
      CallsByKey callsByKey,
      IdentityHashMap<ExecutedCall, Integer> indexesByCall,
      Map<Integer, SecretValue> secretsByArgumentIndex) {
    int findKeyIndex(ByteString stateKey) {
      return Iterables.indexOf(result.keys(), entry -> entry.stateKey().equals(stateKey));
    }

    /** Returns -1 for null. */
    int getCallIndex(@Nullable ExecutedCall call) {
      return indexesByCall.getOrDefault(call, -1);
    }

    String getAccountKey(int keyIndex) {
      ByteString stateKey = AccountKeys.getAccountKey(result.keys().get(keyIndex).stateKey());
      return StateKeys.getContractKey(stateKey).toStringUtf8();
    }

    String getKey(int keyIndex) {
      return StateKeys.getContractKey(result.keys().get(keyIndex).stateKey()).toStringUtf8();
    }
  }

  private final BlockSource blocks;
  private final NetworkConfiguration configuration;
  private final Function<SecretValue, Optional<String>> decrypter;
  private final IdentityHashMap<SecretValue, Optional<String>> plaintextsBySecret =
      new IdentityHashMap<>();
  private @Nullable Transaction lastTransaction;
  private long lastHeight;
  private StoredBlock lastBlock = StoredBlock.getDefaultInstance();

  OriginReader(
      BlockSource blocks,
      NetworkConfiguration configuration,
      Function<SecretValue, Optional<String>> decrypter) {
    this.blocks = blocks;
    this.configuration = configuration;
    this.decrypter = decrypter;
  }

  static BundleEntry.@Nullable Transaction findValidEntry(StoredBlock block, int index) {
    List<StoredTransaction> found = StoredTransaction.decodeRange(block, index, index + 1);
    return found.isEmpty() ? null : found.getFirst().findValidEntry();
  }

  /** Returns {@code row}, and then what earlier calls of its transaction left in its key. */
  List<Revision> listRevisions(
      ByteString stateKey, HistoryRow row, Supplier<OrganizationSet> replacedGuards) {
    if (row.version() == Versions.INITIAL) {
      return List.of(new Revision(row.toEntry(), null));
    }
    Transaction transaction = readTransaction(row.version());
    int keyIndex = transaction.findKeyIndex(stateKey);
    ExecutedCall lastCall = transaction.callsByKey().findLastChanging(keyIndex);
    List<Revision> revisions = new ArrayList<>();
    revisions.add(new Revision(row.toEntry(), describeCall(transaction, lastCall)));
    OrganizationSet endorsers = null;
    String key = row.key().toStringUtf8();
    var describedCallIndexes = new BitSet();
    for (CallsByKey.Interim interim : transaction.callsByKey().listInterims(keyIndex)) {
      Change.Write write = interim.write();
      int callIndex = transaction.getCallIndex(interim.call());
      if (write != null && !describedCallIndexes.get(callIndex)) {
        // Validators ignore an interim value, so it can name a guard that never endorsed it.
        if (endorsers == null) {
          endorsers =
              transaction
                  .result()
                  .requiredOrganizations()
                  .union(row.guards())
                  .union(replacedGuards.get())
                  .with(transaction.proposal().organizationId())
                  .with(NetworkConfiguration.MAJORITY_ID);
        }
        List<Integer> guards =
            Objects.requireNonNull(write.guards()).toList().stream()
                .filter(endorsers::contains)
                .toList();
        revisions.add(
            new Revision(
                new StateEntry(key, write.value().toByteArray(), guards),
                describeCall(transaction, interim.call())));
      }
      describedCallIndexes.set(callIndex);
    }
    Collections.reverse(revisions.subList(1, revisions.size()));
    return revisions;
  }

  /** Returns the keys of the same contract that the transaction of {@code version} changed. */
  List<String> listChangedKeys(int contractId, long version) {
    if (version == Versions.INITIAL) {
      return List.of();
    }
    return readTransaction(version).result().keys().stream()
        .filter(
            entry ->
                entry.change() != null && StateKeys.getContractId(entry.stateKey()) == contractId)
        .map(entry -> StateKeys.getContractKey(entry.stateKey()).toStringUtf8())
        .toList();
  }

  Posting describePosting(ByteString stateKey, AccountHistory.Entry entry) {
    Transaction transaction = readTransaction(entry.position().version());
    List<String> debitedKeys = new ArrayList<>();
    List<String> creditedKeys = new ArrayList<>();
    BiConsumer<String, Boolean> legs =
        (key, isDebit) -> (isDebit ? debitedKeys : creditedKeys).add(key);
    ExecutedCall call =
        entry.paymentIndex() < 0
            ? visitPublicLegs(transaction, stateKey, legs)
            : visitPaymentLegs(transaction, entry.paymentIndex(), legs);
    return new Posting(
        entry.units(), entry.balance(), debitedKeys, creditedKeys, describeCall(transaction, call));
  }

  /** Visits the legs of the call that made a payment, and returns that call. */
  private static @Nullable ExecutedCall visitPaymentLegs(
      Transaction transaction, int paymentIndex, BiConsumer<String, Boolean> legs) {
    List<Payment> payments = transaction.result().secrets().payments();
    ExecutedCall payingCall = null;
    int start = 0;
    for (ExecutedCall call : transaction.calls()) {
      if (paymentIndex - start < call.paymentCount()) {
        payingCall = call;
        break;
      }
      start += call.paymentCount();
    }
    // Many legs can name one key, at a byte each.
    Map<Integer, String> accountsByKeyIndex = new HashMap<>();
    for (Payment payment :
        Iterables.limit(
            Iterables.skip(payments, start),
            payingCall == null ? payments.size() : payingCall.paymentCount())) {
      for (Payment.Leg leg : payment.legs()) {
        legs.accept(
            accountsByKeyIndex.computeIfAbsent(leg.keyIndex(), transaction::getAccountKey),
            leg.isDebit());
      }
    }
    return payingCall;
  }

  /**
   * Visits the deltas that the call which changed a key added to its type, and returns that call.
   */
  private static @Nullable ExecutedCall visitPublicLegs(
      Transaction transaction, ByteString stateKey, BiConsumer<String, Boolean> legs) {
    int ownIndex = transaction.findKeyIndex(stateKey);
    ExecutedCall changingCall = transaction.callsByKey().findLastChanging(ownIndex);
    int changingCallIndex = transaction.getCallIndex(changingCall);
    String ownKey = transaction.getKey(ownIndex);
    ByteString typePrefix =
        StateKeys.create(
            StateKeys.getContractId(stateKey), ownKey.substring(0, ownKey.indexOf('/') + 1));
    List<KeyEntry> keys = transaction.result().keys();
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index).change() instanceof Change.Add add
          && keys.get(index).stateKey().startsWith(typePrefix)) {
        String key = transaction.getKey(index);
        CallDeltas.visitSums(
            add,
            transaction.callsByKey(),
            index,
            (call, sum) -> {
              if (sum != 0 && transaction.getCallIndex(call) == changingCallIndex) {
                legs.accept(key, sum < 0);
              }
            });
      }
    }
    return changingCall;
  }

  /** Endorsers can state a change without a call, which then has no function and no arguments. */
  private Revision.Origin describeCall(Transaction transaction, @Nullable ExecutedCall call) {
    FunctionDefinition function =
        call == null ? null : call.function().findDefinition(configuration);
    Map<String, @Nullable String> arguments = new LinkedHashMap<>();
    if (call != null && function != null) {
      arguments.putAll(call.function().getNamedArguments(function));
      for (int index = 0;
          index < Math.min(call.function().arguments().size(), function.getParameterNamesCount());
          index++) {
        SecretValue secret =
            transaction.secretsByArgumentIndex().get(call.function().firstArgumentIndex() + index);
        if (secret != null) {
          arguments.put(
              function.getParameterNames(index),
              plaintextsBySecret.computeIfAbsent(secret, decrypter).orElse(null));
        }
      }
    }
    return new Revision.Origin(
        Versions.getHeight(transaction.version()),
        Versions.getTransactionIndex(transaction.version()),
        transaction.id().toHex(),
        transaction.blockTimeMs(),
        transaction.proposal().organizationId(),
        transaction.proposal().identity(),
        function == null ? "" : function.getName(),
        arguments,
        call == null ? 0 : transaction.getCallIndex(call));
  }

  /** The rows of a page can all come from one large transaction, which is decoded once. */
  private Transaction readTransaction(long version) {
    if (lastTransaction == null || lastTransaction.version() != version) {
      lastTransaction = decodeTransaction(version);
      plaintextsBySecret.clear();
    }
    return lastTransaction;
  }

  private Transaction decodeTransaction(long version) {
    if (Versions.getHeight(version) != lastHeight) {
      lastBlock = blocks.readBlock(Versions.getHeight(version));
      lastHeight = Versions.getHeight(version);
    }
    BundleEntry.Transaction entry =
        Objects.requireNonNull(
            findValidEntry(lastBlock, Versions.getTransactionIndex(version)),
            "the history names a transaction that is not valid");
    Proposal proposal = Proposal.decode(entry.proposal());
    TransactionResult result = TransactionResult.decode(proposal, entry.result());
    List<ExecutedCall> calls = result.listCalls(proposal);
    var indexesByCall = new IdentityHashMap<ExecutedCall, Integer>(calls.size());
    calls.forEach(call -> indexesByCall.put(call, indexesByCall.size()));
    return new Transaction(
        version,
        BlockSource.decodeHeader(lastBlock).timeMs(),
        entry.computeId(configuration.getNetworkId()),
        proposal,
        result,
        calls,
        new CallsByKey(calls),
        indexesByCall,
        result.secrets().indexArguments());
  }
}

package org.wuhollow.audit.validate;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Composition;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;

/**
 * One call of a valid transaction, as if it were a transaction of its own, so that each rule for a
 * function also holds within an atomic one.
 *
 * @param state answers {@code get} as right after the call
 */
public record CallView(ValidatedTransaction validated, StateView state) {
  /** Returns {@code validated} itself unless it is valid and has a composition. */
  public static List<CallView> splitCalls(ValidatedTransaction validated, StateView stateAfter) {
    Transaction transaction = validated.transaction();
    Result result = transaction == null ? null : transaction.result();
    if (transaction == null
        || result == null
        || !validated.verdict().isValid()
        || result.composition().calls().isEmpty()) {
      return List.of(new CallView(validated, stateAfter));
    }
    var splitter = new Splitter(validated, transaction, result, stateAfter);
    return result.composition().calls().stream().map(splitter::applyCall).toList();
  }

  /** Replays the calls in order. */
  private static final class Splitter {
    private final ValidatedTransaction validated;
    private final Transaction transaction;
    private final Result result;
    private final StateView stateAfter;
    private final List<byte[]> returnValues;

    /** By key index: the whole transaction's change, and the values after each call so far. */
    private final Map<Integer, AppliedChange> changes = new HashMap<>();

    private final Map<Integer, List<Optional<StateValue>>> values = new HashMap<>();
    private final Map<Integer, List<Integer>> callIndexes = new HashMap<>();
    private final Map<ByteString, Integer> keyIndexes = new HashMap<>();
    private final Map<Integer, Integer> lastCallIndexes = new HashMap<>();
    private final Map<Integer, Integer> usedDeltaCounts = new HashMap<>();

    private final Map<Integer, Result.Events> eventsByCallIndex = new HashMap<>();
    private final Map<Integer, Integer> versionsByContractId = new HashMap<>();

    /** The indexes of the secret values. Those of an argument are removed by its call. */
    private final Map<Integer, List<Integer>> valueIndexesByArgumentIndex = new HashMap<>();

    private final IdentityHashMap<Amount, Integer> valueIndexesByAmount = new IdentityHashMap<>();
    private int callIndex;
    private int paymentIndex;
    private int operationIndex;

    Splitter(
        ValidatedTransaction validated,
        Transaction transaction,
        Result result,
        StateView stateAfter) {
      this.validated = validated;
      this.transaction = transaction;
      this.result = result;
      this.stateAfter = stateAfter;
      returnValues =
          splitReturnValue(result.returnValue(), transaction.proposal().listOperations().size());
      for (int i = 0; i < result.keys().size(); i++) {
        if (result.keys().get(i).change() != null) {
          AppliedChange change = validated.changes().get(changes.size());
          changes.put(i, change);
          values.put(i, new ArrayList<>(List.of(Optional.ofNullable(change.before()))));
          callIndexes.put(i, new ArrayList<>(List.of(-1)));
          keyIndexes.put(buildName(change.contractId(), change.key()), i);
        }
      }
      indexCalls();
      indexValues();
    }

    /** A search of the whole result for each call would take time quadratic in its size. */
    private void indexCalls() {
      List<Composition.Call> calls = result.composition().calls();
      for (int i = 0; i < calls.size(); i++) {
        for (int keyIndex : calls.get(i).keyIndexes()) {
          lastCallIndexes.put(keyIndex, i);
        }
      }
      List<Integer> eventOrder =
          IntStream.range(0, calls.size())
              .boxed()
              .sorted(Comparator.comparingInt(i -> calls.get(i).proposal().contractId()))
              .toList();
      List<Result.Events> events =
          result
              .events()
              .splitEvents(eventOrder.stream().map(i -> calls.get(i).eventCount()).toList());
      for (int i = 0; i < events.size(); i++) {
        eventsByCallIndex.put(eventOrder.get(i), events.get(i));
      }
      result
          .composition()
          .parts()
          .forEach(part -> versionsByContractId.put(part.contractId(), part.version()));
    }

    private void indexValues() {
      for (int i = 0; i < result.secrets().values().size(); i++) {
        Secrets.Value value = result.secrets().values().get(i);
        if (value.argumentIndex() < 0) {
          valueIndexesByAmount.put(value.secret(), i);
        } else {
          valueIndexesByArgumentIndex
              .computeIfAbsent(value.argumentIndex(), _ -> new ArrayList<>())
              .add(i);
        }
      }
    }

    CallView applyCall(Composition.Call call) {
      List<AppliedChange> callChanges = new ArrayList<>();
      List<Result.KeyEntry> entries = new ArrayList<>();
      Map<Integer, Integer> changeCounts = new TreeMap<>();
      call.keyIndexes().forEach(keyIndex -> changeCounts.merge(keyIndex, 1, Integer::sum));
      for (Map.Entry<Integer, Integer> changeCount : changeCounts.entrySet()) {
        int keyIndex = changeCount.getKey();
        List<Optional<StateValue>> history = Objects.requireNonNull(values.get(keyIndex));
        StateValue before = history.getLast().orElse(null);
        Result.KeyEntry entry = result.keys().get(keyIndex);
        Result.Change change = entry.change();
        StateValue after = Objects.requireNonNull(changes.get(keyIndex)).after();
        Optional<Result.Write> interim = call.interimWrites().get(keyIndex);
        if (change instanceof Result.Add add && before != null) {
          List<Result.Delta> deltas = takeDeltas(add, keyIndex, changeCount.getValue());
          long sum =
              ByteBuffer.wrap(before.value()).getLong()
                  + deltas.stream().mapToLong(Result.Delta::amount).sum();
          after =
              new StateValue(
                  validated.getPosition(),
                  before.guards(),
                  ByteBuffer.allocate(Long.BYTES).putLong(sum).array());
          change = new Result.Add(deltas);
        } else if (interim != null && lastCallIndexes.getOrDefault(keyIndex, 0) > callIndex) {
          after =
              interim
                  .map(
                      write ->
                          new StateValue(
                              validated.getPosition(),
                              Objects.requireNonNull(write.guards()),
                              write.value()))
                  .orElse(null);
          change = interim.isPresent() ? interim.get() : new Result.Delete();
        }
        history.add(Optional.ofNullable(after));
        Objects.requireNonNull(callIndexes.get(keyIndex)).add(callIndex);
        callChanges.add(new AppliedChange(entry.contractId(), entry.key(), before, after));
        entries.add(
            new Result.KeyEntry(
                entry.contractId(), entry.key(), entry.readVersion(), entry.readBounds(), change));
      }
      var view =
          new Transaction(
              transaction.id(),
              call.proposal(),
              transaction.authorization(),
              transaction.session(),
              selectResult(call, addOtherReads(call, entries)));
      return new CallView(
          new ValidatedTransaction(
              validated.height(),
              validated.index(),
              validated.verdict(),
              view,
              validated.identity(),
              callChanges),
          new InterimState(this, callIndex++));
    }

    /** A result does not say which call read a key, so each call gets all that its contract saw. */
    private List<Result.KeyEntry> listOtherReads(Composition.Call call, int index) {
      Set<Integer> changedIndexes = new HashSet<>(call.keyIndexes());
      List<Result.KeyEntry> reads = new ArrayList<>();
      for (int i = 0; i < result.keys().size(); i++) {
        Result.KeyEntry entry = result.keys().get(i);
        if (entry.contractId() == call.proposal().contractId() && !changedIndexes.contains(i)) {
          long version =
              !values.containsKey(i) || countChanges(i, index) == 0
                  ? entry.readVersion()
                  : findValueAfter(i, index).map(StateValue::version).orElse(0L);
          reads.add(
              new Result.KeyEntry(
                  entry.contractId(), entry.key(), version, entry.readBounds(), null));
        }
      }
      return reads;
    }

    /** Every call would list all keys, so that happens only if a rule asks for them. */
    private List<Result.KeyEntry> addOtherReads(
        Composition.Call call, List<Result.KeyEntry> changedEntries) {
      int index = callIndex;
      return new LazyList<>(
          () ->
              Stream.concat(changedEntries.stream(), listOtherReads(call, index).stream())
                  .toList());
    }

    /** Returns how many calls up to the one at {@code index} have changed a changed key. */
    private int countChanges(int keyIndex, int index) {
      int position =
          Collections.binarySearch(Objects.requireNonNull(callIndexes.get(keyIndex)), index);
      return position >= 0 ? position : -position - 2;
    }

    private Optional<StateValue> findValueAfter(int keyIndex, int index) {
      return Objects.requireNonNull(values.get(keyIndex)).get(countChanges(keyIndex, index));
    }

    private byte[] selectReturnValue(Composition.Call call) {
      return call.nestedReturnValue() != null
          ? call.nestedReturnValue().toByteArray()
          : returnValues.get(operationIndex++);
    }

    /** Returns one value per operation; empty ones if the endorsers stated another number. */
    private static List<byte[]> splitReturnValue(byte[] returnValue, int operationCount) {
      if (operationCount == 1) {
        return List.of(returnValue);
      }
      try {
        List<byte[]> values = new Decoder(returnValue).readList(Decoder::readBytes);
        require(values.size() == operationCount, "the number of return values differs");
        return values;
      } catch (BadDataException e) {
        return Collections.nCopies(operationCount, new byte[0]);
      }
    }

    /** The last call of a key must answer for its final value, whatever interim one it states. */
    private List<Result.Delta> takeDeltas(Result.Add add, int keyIndex, int count) {
      int endIndex = usedDeltaCounts.merge(keyIndex, count, Integer::sum);
      return add.deltas().subList(endIndex - count, endIndex);
    }

    /** Returns the values of the call's arguments and payments, in the order of the result. */
    private List<Secrets.Value> takeValues(Composition.Call call, List<Secrets.Payment> payments) {
      List<Secrets.Value> all = result.secrets().values();
      Map<Integer, Secrets.Value> selected = new TreeMap<>();
      for (Secrets.Payment payment : payments) {
        Integer valueIndex = valueIndexesByAmount.get(payment.amount());
        if (valueIndex != null) {
          selected.put(valueIndex, all.get(valueIndex));
        }
      }
      List<ByteString> arguments = call.proposal().rawArguments();
      for (int index = 0; index < arguments.size(); index++) {
        int argumentIndex = call.firstArgumentIndex() + index;
        if (valueIndexesByArgumentIndex.containsKey(argumentIndex)
            && arguments
                .get(index)
                .equals(transaction.proposal().rawArguments().get(argumentIndex))) {
          for (int valueIndex : valueIndexesByArgumentIndex.remove(argumentIndex)) {
            selected.put(valueIndex, new Secrets.Value(index, all.get(valueIndex).secret()));
          }
        }
      }
      return List.copyOf(selected.values());
    }

    private Result selectResult(Composition.Call call, List<Result.KeyEntry> entries) {
      List<Secrets.Payment> payments =
          result.secrets().payments().subList(paymentIndex, paymentIndex + call.paymentCount());
      paymentIndex += call.paymentCount();
      return new Result(
          Objects.requireNonNull(versionsByContractId.get(call.proposal().contractId())),
          result.identityVersion(),
          result.requiredOrganizations(),
          result.overridableOrganizations(),
          entries,
          List.of(),
          Objects.requireNonNull(eventsByCallIndex.get(callIndex)),
          selectReturnValue(call),
          result.kind(),
          result.notBeforeMs(),
          result.notAfterMs(),
          result.membersVersion(),
          new Secrets(takeValues(call, payments), payments, ByteString.EMPTY),
          Composition.NONE);
    }
  }

  private record InterimState(Splitter splitter, int callIndex) implements StateView {
    @Override
    public @Nullable StateValue get(int contractId, byte[] key) {
      Integer keyIndex = splitter.keyIndexes.get(buildName(contractId, key));
      if (keyIndex == null) {
        return splitter.stateAfter.get(contractId, key);
      }
      return splitter.findValueAfter(keyIndex, callIndex).orElse(null);
    }

    @Override
    public void scan(int contractId, byte[] startKey, byte[] endKey, RowVisitor visitor) {
      splitter.stateAfter.scan(contractId, startKey, endKey, visitor);
    }

    @Override
    public void forEachRowInParallel(int contractId, BiConsumer<byte[], StateValue> action) {
      splitter.stateAfter.forEachRowInParallel(contractId, action);
    }
  }

  private static ByteString buildName(int contractId, byte[] key) {
    return ByteString.copyFrom(ReplayState.buildStateKey(contractId, key));
  }
}

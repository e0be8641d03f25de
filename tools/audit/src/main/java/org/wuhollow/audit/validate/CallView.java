package org.wuhollow.audit.validate;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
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
    }

    CallView applyCall(Composition.Call call) {
      List<AppliedChange> callChanges = new ArrayList<>();
      List<Result.KeyEntry> entries = new ArrayList<>();
      for (int keyIndex : call.keyIndexes().stream().distinct().sorted().toList()) {
        List<Optional<StateValue>> history = Objects.requireNonNull(values.get(keyIndex));
        StateValue before = history.getLast().orElse(null);
        Result.KeyEntry entry = result.keys().get(keyIndex);
        Result.Change change = entry.change();
        StateValue after = Objects.requireNonNull(changes.get(keyIndex)).after();
        Optional<Result.Write> interim = call.interimWrites().get(keyIndex);
        if (change instanceof Result.Add add && before != null) {
          List<Result.Delta> deltas = selectDeltas(add, call, keyIndex);
          long sum =
              ByteBuffer.wrap(before.value()).getLong()
                  + deltas.stream().mapToLong(Result.Delta::amount).sum();
          after =
              new StateValue(
                  validated.getPosition(),
                  before.guards(),
                  ByteBuffer.allocate(Long.BYTES).putLong(sum).array());
          change = new Result.Add(deltas);
        } else if (interim != null && isChangedLater(keyIndex)) {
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
      entries.addAll(listOtherReads(call));
      var view =
          new Transaction(
              transaction.id(),
              call.proposal(),
              transaction.authorization(),
              transaction.session(),
              selectResult(call, entries));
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
    private List<Result.KeyEntry> listOtherReads(Composition.Call call) {
      List<Result.KeyEntry> reads = new ArrayList<>();
      for (int i = 0; i < result.keys().size(); i++) {
        Result.KeyEntry entry = result.keys().get(i);
        if (entry.contractId() == call.proposal().contractId() && !call.keyIndexes().contains(i)) {
          List<Optional<StateValue>> history = values.getOrDefault(i, List.of());
          long version =
              history.size() < 2
                  ? entry.readVersion()
                  : history.getLast().map(StateValue::version).orElse(0L);
          reads.add(
              new Result.KeyEntry(
                  entry.contractId(), entry.key(), version, entry.readBounds(), null));
        }
      }
      return reads;
    }

    private Result.Events selectEvents(Composition.Call call) {
      int contractId = call.proposal().contractId();
      int startIndex =
          result.composition().parts().stream()
                  .filter(part -> part.contractId() < contractId)
                  .mapToInt(Composition.Part::eventCount)
                  .sum()
              + result.composition().calls().stream()
                  .limit(callIndex)
                  .filter(earlier -> earlier.proposal().contractId() == contractId)
                  .mapToInt(Composition.Call::eventCount)
                  .sum();
      return result.events().selectEvents(startIndex, call.eventCount());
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
    private boolean isChangedLater(int keyIndex) {
      List<Composition.Call> calls = result.composition().calls();
      return calls.subList(callIndex + 1, calls.size()).stream()
          .anyMatch(call -> call.keyIndexes().contains(keyIndex));
    }

    private List<Result.Delta> selectDeltas(Result.Add add, Composition.Call call, int keyIndex) {
      int startIndex = 0;
      for (Composition.Call earlier : result.composition().calls().subList(0, callIndex)) {
        startIndex += Collections.frequency(earlier.keyIndexes(), keyIndex);
      }
      return add.deltas()
          .subList(startIndex, startIndex + Collections.frequency(call.keyIndexes(), keyIndex));
    }

    private Result selectResult(Composition.Call call, List<Result.KeyEntry> entries) {
      List<Secrets.Payment> payments =
          result.secrets().payments().subList(paymentIndex, paymentIndex + call.paymentCount());
      paymentIndex += call.paymentCount();
      List<Secrets.Value> secretValues = new ArrayList<>();
      for (Secrets.Value value : result.secrets().values()) {
        int index = value.argumentIndex() - call.firstArgumentIndex();
        if (value.argumentIndex() < 0) {
          if (payments.stream().anyMatch(payment -> payment.amount().equals(value.secret()))) {
            secretValues.add(value);
          }
        } else if (index >= 0
            && index < call.proposal().rawArguments().size()
            && call.proposal()
                .rawArguments()
                .get(index)
                .equals(transaction.proposal().rawArguments().get(value.argumentIndex()))) {
          secretValues.add(new Secrets.Value(index, value.secret()));
        }
      }
      Composition.Part part =
          result.composition().parts().stream()
              .filter(candidate -> candidate.contractId() == call.proposal().contractId())
              .findFirst()
              .orElseThrow();
      return new Result(
          part.version(),
          result.identityVersion(),
          result.requiredOrganizations(),
          result.overridableOrganizations(),
          entries,
          List.of(),
          selectEvents(call),
          selectReturnValue(call),
          result.kind(),
          result.notBeforeMs(),
          result.notAfterMs(),
          result.membersVersion(),
          new Secrets(secretValues, payments, ByteString.EMPTY),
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
      long count =
          Objects.requireNonNull(splitter.callIndexes.get(keyIndex)).stream()
              .filter(index -> index <= callIndex)
              .count();
      return Objects.requireNonNull(splitter.values.get(keyIndex))
          .get((int) count - 1)
          .orElse(null);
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

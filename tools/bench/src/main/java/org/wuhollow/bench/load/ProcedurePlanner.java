package org.wuhollow.bench.load;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.workload.Procedure;
import org.wuhollow.bench.workload.Workload;

/**
 * Gives an arrival the oldest step of a procedure whose previous step has committed, or else the
 * first step of a new one. A procedure ends at a step that does not commit. Not thread-safe.
 */
final class ProcedurePlanner {
  private static final Procedure[] PROCEDURES = Procedure.values();

  private final WeightedSampler procedures;
  private final ProcedureFactory factory;
  private final PaymentFactory payments;
  private final ReceiptTable table;
  private final IntSupplier freeSlots;
  private final RandomGenerator random;

  /** Each procedure holds a receipt, so their number bounds the queues. */
  private final Map<Procedure, Queue<List<Call>>> readySteps = new EnumMap<>(Procedure.class);

  /**
   * {@code freeSlots} draws an idle free receipt whose holder owns accounts, or a negative number.
   */
  ProcedurePlanner(
      Workload.Mix mix,
      ProcedureFactory factory,
      PaymentFactory payments,
      ReceiptTable table,
      IntSupplier freeSlots,
      RandomGenerator random) {
    this.factory = factory;
    this.payments = payments;
    this.table = table;
    this.freeSlots = freeSlots;
    this.random = random;
    procedures =
        new WeightedSampler(
            IntStream.range(0, PROCEDURES.length), index -> mix.getWeight(PROCEDURES[index]));
  }

  /** Refuses the procedures of {@code mix} that this load host cannot run. */
  static void checkMix(Workload.Mix mix, Members members, int localOrganizationCount) {
    for (Procedure procedure : PROCEDURES) {
      if (mix.getWeight(procedure) > 0
          && procedure.getStepCount() > 1
          && localOrganizationCount < members.getCount()) {
        throw new BenchException(
            "mix."
                + procedure.getFieldName()
                + " needs one process that acts for all organizations; set it to 0, or omit --as and --partition");
      }
    }
    if (mix.getWeight(Procedure.SHIPMENT) > 0 && members.createShipperSampler(0).isEmpty()) {
      throw new BenchException("mix.shipment needs an organization with the role shipper");
    }
  }

  /** Returns null if the caller is not local. */
  @Nullable Call planStep() {
    Procedure procedure = PROCEDURES[procedures.drawValue(random)];
    List<Call> steps = getReadySteps(procedure).poll();
    Call call =
        steps != null
            ? takeFirstStep(procedure, steps)
            : switch (procedure) {
              case LOAN -> startProcedure(procedure, CallKind.REQUEST_LOAN, factory::createLoan);
              case LETTER_OF_CREDIT ->
                  startProcedure(procedure, CallKind.REQUEST_CREDIT, factory::createLetterOfCredit);
              case SHIPMENT ->
                  startProcedure(procedure, CallKind.SHIP_LOT, factory::createShipment);
              case TRANSFER_CASH -> payments.createPayment(CallKind.TRANSFER_CASH);
              case ATOMIC_PAYMENT -> payments.createAtomicPayment();
              case REJECTED_PAYMENT -> payments.createPayment(CallKind.REJECTED_PAYMENT);
            };
    return table.isLocal(call.organization()) ? call : null;
  }

  /** Call this when the step before {@code continuation} has committed. */
  void continueProcedure(Call.Continuation continuation) {
    getReadySteps(continuation.procedure()).add(continuation.steps());
  }

  private Queue<List<Call>> getReadySteps(Procedure procedure) {
    return readySteps.computeIfAbsent(procedure, _ -> new ArrayDeque<>());
  }

  private Call startProcedure(
      Procedure procedure, CallKind firstKind, IntFunction<List<Call>> createSteps) {
    int slot = freeSlots.getAsInt();
    return slot < 0
        ? Call.createStarved(firstKind, 0)
        : takeFirstStep(procedure, createSteps.apply(slot));
  }

  private Call takeFirstStep(Procedure procedure, List<Call> steps) {
    Call step = steps.getFirst();
    return new Call(
        step.kind(),
        step.organization(),
        step.arguments(),
        table.getHeight(Objects.requireNonNull(step.effect()).slot()),
        step.effect(),
        step.guards(),
        steps.size() == 1 ? null : new Call.Continuation(procedure, steps.subList(1, steps.size())),
        List.of());
  }
}

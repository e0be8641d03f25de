package org.wuhollow.peer.endorse;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.protocol.SignedProposal;

/**
 * The time per operation in which one endorser decodes a proposal, runs grain, handles its secrets
 * and encodes the result. It has no signatures, claims or reads from a store.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(value = 1, jvmArgsAppend = "--enable-native-access=ALL-UNNAMED")
@Warmup(iterations = 5, time = 1)
@Measurement(iterations = 3, time = 1)
@SuppressWarnings("NullAway.Init") // JMH injects the parameters.
public class ExecutionBenchmark {
  private static final int OPERATION_COUNT = 100;
  private static final String OFFER =
      "offer_trade warehouse=warehouse serial=%s buyer=buyer bank=bank account=main price=4500.25";
  private static final Map<String, String> CALLS =
      Map.of(
          "transfer", "transfer_receipt warehouse=warehouse serial=%s to=buyer",
          "offer", OFFER,
          "settlement",
              "settle_trade warehouse=warehouse serial=%s price=4500.25 account=main quantity=56000 unit=lb commodity=corn grade=2 site=ames");

  @Param({"transfer", "offer", "settlement"})
  public String operation;

  @Param({"buyer", "bank", "warehouse"})
  public String endorser;

  @Param({"1", "100"})
  public int operationsPerTransaction;

  private final MemoryEndorsers endorsers = new MemoryEndorsers();
  private final List<SignedProposal> proposals = new ArrayList<>();

  @Setup
  public void createProposals() {
    endorsers.commitCall("warehouse", "register_site site=ames location=Ames license=1");
    endorsers.commitCall("bank", "open_account owner=seller account=main");
    endorsers.commitCall("bank", "open_account owner=buyer account=main");
    List<String> calls = new ArrayList<>();
    for (int serial = 1; serial <= OPERATION_COUNT; serial++) {
      endorsers.commitCall(
          "warehouse",
          "issue_receipt site=ames ticket=T%1$s serial=%1$s owner=seller commodity=corn grade=2 gross=56000"
              .formatted(serial));
      endorsers.commitCall("seller", OFFER.formatted(serial));
      calls.add(Objects.requireNonNull(CALLS.get(operation)).formatted(serial));
    }
    String creator = operation.equals("settlement") ? "buyer" : "seller";
    for (List<String> part : Lists.partition(calls, operationsPerTransaction)) {
      SignedProposal signed = endorsers.createProposal(creator, part);
      ProposalRun.EncodedResult own = endorsers.computeResult(creator, signed);
      proposals.add(
          endorser.equals(creator)
              ? signed
              : signed.toBuilder().clearOpenings().setSecrets(own.forwardedValues()).build());
      if (own.result().kind() != ResultKind.EXECUTION
          || !endorsers.computeResult(endorser, proposals.getLast()).bytes().equals(own.bytes())) {
        throw new IllegalStateException(
            "the endorsers disagree or reject: " + own.rejectionMessage());
      }
    }
  }

  @Benchmark
  @OperationsPerInvocation(OPERATION_COUNT)
  public int computeResults() {
    int byteCount = 0;
    for (SignedProposal signed : proposals) {
      byteCount += endorsers.computeResult(endorser, signed).bytes().size();
    }
    return byteCount;
  }
}

package org.wuhollow.contract.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.testsupport.ByteMutator;

/** A contract's process can write any bytes, and the peer handles only {@link IOException}. */
final class MessageReaderFuzzTest {
  @Test
  void mutatedOutputOfAContractIsCorruptedOrRead() throws IOException {
    var output = ByteString.newOutput();
    var writer = new MessageWriter(output);
    byte[] key = {1, 2};
    writer.writeDescriptor(
        new ContractDescriptor(
            "notes",
            1,
            "AnyOf(1)",
            List.of(GuardRule.of("a", 1), GuardRule.of("b")),
            List.of(ContractFunction.ofQuery("get", _ -> {}, "x", "y"))));
    writer.startMessage(MessageKind.RESULT);
    writer.writeResult(
        new SimulationResult(
            List.of(
                new SimulationResult.KeyAccess(key, 1, new Change.Write(key, List.of(1))),
                new SimulationResult.KeyAccess(
                    key, 1, new Change.Add(List.of(new Change.Delta(1, 0, 9))))),
            List.of(new SimulationResult.RangeRead(key, key, 1, List.of())),
            List.of(new SimulationResult.Event("event", key)),
            List.of(1),
            key));
    writer.sendFrame();

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                output.toByteString(),
                5_000,
                mutated -> {
                  var reader = new MessageReader(mutated.newInput(), 1 << 16);
                  reader.receiveFrame();
                  reader.readKind();
                  reader.readDescriptor();
                  reader.readKind();
                  reader.readResult();
                },
                IOException.class);

    assertThat(refusalCount).isPositive();
  }
}

package org.wuhollow.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProposalViewTest {
  @Test
  void requestHashEqualsThatOfTheDecodedProposal() {
    Random random = new Random(1);
    for (int i = 0; i < 1_000; i++) {
      List<Optional<ByteString>> arguments = new ArrayList<>();
      for (int count = random.nextInt(Proposal.MAX_ARGUMENTS + 1); count > 0; count--) {
        byte[] argument = new byte[random.nextBoolean() ? 0 : random.nextInt(300)];
        random.nextBytes(argument);
        arguments.add(Optional.of(ByteString.copyFrom(argument)).filter(_ -> random.nextBoolean()));
      }
      var proposal =
          new Proposal(
              1 + i, "clerk", 1 + i % 255, i, arguments, ByteString.copyFromUtf8("r" + i), 1, 9, 5);

      assertThat(ProposalView.parse(proposal.encode()).computeRequestHash())
          .isEqualTo(proposal.computeRequestHash());
    }
  }
}

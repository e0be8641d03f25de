package org.wuhollow.consensus.bft.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.rejoin.RejoinStatus;
import org.wuhollow.testsupport.ByteMutator;

class MessageCodecFuzzTest {
  private static final ByteString SIGNATURE = ByteString.copyFromUtf8("signature");
  private static final Entry ENTRY = Entry.create(EntryId.ORIGIN, ByteString.copyFromUtf8("value"));
  private static final Statement STATEMENT = new Statement(Phase.COMMIT, 3, ENTRY.id());
  private static final Rank RANK = new Rank(3, 1);
  private static final Message.LockReport REPORT = new Message.LockReport(1, RANK, SIGNATURE);

  @Test
  void mutatedMessageIsMalformedOrCanonical() {
    ByteMutator mutator = new ByteMutator(new Random(1));
    for (Message message : createMessages()) {
      ByteString bytes = MessageCodec.encode(message);
      assertThat(MessageCodec.decode(bytes)).isEqualTo(message);
      int malformedCount = 0;
      for (int i = ByteMutator.scaleIterationCount(3_000); i > 0; i--) {
        ByteString mutated = mutator.mutateBytes(bytes);
        try {
          assertThat(MessageCodec.encode(MessageCodec.decode(mutated))).isEqualTo(mutated);
        } catch (MalformedDataException e) {
          malformedCount++;
        }
      }
      assertThat(malformedCount).isPositive();
    }
  }

  @Test
  void refusesMoreSignersThanANetworkCanHave() {
    int count = NetworkConfiguration.MAX_ORDERERS + 1;
    for (Message message :
        List.of(
            new Message.Certified(createCertificate(count)),
            new Message.NewView(3, Collections.nCopies(count, REPORT), Certificate.ORIGIN))) {
      assertThatThrownBy(() -> MessageCodec.decode(MessageCodec.encode(message)))
          .hasMessageContaining("count is 65, outside 0 to 64");
    }
  }

  private static Certificate createCertificate(int signatureCount) {
    return new Certificate(
        STATEMENT, Collections.nCopies(signatureCount, new Certificate.Signature(1, SIGNATURE)));
  }

  private static List<Message> createMessages() {
    Certificate certificate = createCertificate(3);
    SignedVote vote = new SignedVote(1, STATEMENT, SIGNATURE);
    return List.of(
        new Message.PrePrepare(3, ENTRY, SIGNATURE),
        new Message.Vote(STATEMENT, SIGNATURE, SIGNATURE),
        new Message.Certified(certificate),
        new Message.ViewChange(3, certificate, SIGNATURE),
        new Message.NewView(3, List.of(REPORT, REPORT), certificate),
        new Message.Heartbeat(3, RANK, true, 1_000, -1),
        new Message.Subscribe(1),
        new Message.Resignation(),
        new Message.FetchRequest(1, ENTRY.id()),
        new Message.FetchResponse(false, certificate, List.of(ENTRY, ENTRY)),
        new Message.RejoinRequest(-7, 3),
        new Message.RejoinResponse(-7, RejoinStatus.REJOINING, certificate, certificate),
        new Message.Equivocation(vote, vote));
  }
}

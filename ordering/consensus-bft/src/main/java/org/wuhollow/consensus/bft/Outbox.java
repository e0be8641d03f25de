package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.orderer.consensus.ConsensusNetwork;
import org.wuhollow.orderer.consensus.MessageSigner;

/** Signs, encodes and sends this replica's messages. */
final class Outbox {
  private final int selfId;
  private final List<Integer> otherIds;
  private final SignaturePayloads payloads;
  private final MessageSigner signer;
  private final ConsensusNetwork network;

  Outbox(
      Membership membership,
      SignaturePayloads payloads,
      MessageSigner signer,
      ConsensusNetwork network) {
    this.selfId = membership.selfId();
    this.otherIds = membership.listOtherIds();
    this.payloads = payloads;
    this.signer = signer;
    this.network = network;
  }

  SignedVote signVote(Statement statement) {
    return new SignedVote(selfId, statement, signer.sign(payloads.encodeStatement(statement)));
  }

  Message.ViewChange signViewChange(long view, Certificate lock) {
    return new Message.ViewChange(
        view, lock, signer.sign(payloads.encodeViewChange(view, lock.getRank())));
  }

  void send(int ordererId, Message message) {
    network.send(ordererId, MessageCodec.encode(message));
  }

  /** Sends to all other orderers. */
  void broadcast(Message message) {
    ByteString bytes = MessageCodec.encode(message);
    otherIds.forEach(ordererId -> network.send(ordererId, bytes));
  }
}

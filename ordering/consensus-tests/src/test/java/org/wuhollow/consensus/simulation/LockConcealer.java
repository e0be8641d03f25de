package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.rejoin.RejoinStatus;
import org.wuhollow.simulation.SimulatedSigner;

/** Rewrites a Byzantine orderer's messages so that it claims never to have locked anything. */
final class LockConcealer {
  private LockConcealer() {}

  static Message rewriteMessage(int ordererId, long epoch, Message message) {
    return switch (message) {
      case ViewChange viewChange -> {
        ByteString payload =
            new SignaturePayloads(epoch)
                .encodeViewChange(viewChange.view(), Certificate.ORIGIN.getRank());
        yield new ViewChange(
            viewChange.view(),
            Certificate.ORIGIN,
            new SimulatedSigner(ordererId).sign(SignatureDomain.CONSENSUS, payload));
      }
      case RejoinResponse response ->
          new RejoinResponse(
              response.nonce(),
              RejoinStatus.ESTABLISHED,
              response.viewCertificate(),
              Certificate.ORIGIN,
              /* isViewUncontested= */ true);
      default -> message;
    };
  }
}

package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.ToIntFunction;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.LockReport;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.orderer.consensus.MessageSigner;

/** Checks signatures and quorums. Each method throws {@link InvalidMessageException} on failure. */
public final class MessageValidator {
  private final Membership membership;
  private final SignaturePayloads payloads;
  private final MessageSigner signer;

  public MessageValidator(Membership membership, SignaturePayloads payloads, MessageSigner signer) {
    this.membership = membership;
    this.payloads = payloads;
    this.signer = signer;
  }

  public void validateVote(SignedVote vote) {
    verifySignature(vote.ordererId(), payloads.encodeStatement(vote.statement()), vote.signature());
  }

  public void validateCertificate(Certificate certificate) {
    if (certificate.equals(Certificate.ORIGIN)) {
      return;
    }
    validateQuorum(certificate.signatures(), Certificate.Signature::ordererId);
    ByteString payload = payloads.encodeStatement(certificate.statement());
    for (Certificate.Signature signature : certificate.signatures()) {
      verifySignature(signature.ordererId(), payload, signature.bytes());
    }
  }

  public void validateViewChange(int senderId, ViewChange viewChange) {
    Certificate lock = viewChange.lock();
    verifySignature(
        senderId,
        payloads.encodeViewChange(viewChange.view(), lock.getRank()),
        viewChange.signature());
    validateLock(lock, viewChange.view());
  }

  public void validateNewView(int senderId, NewView newView) {
    require(senderId == membership.getLeaderId(newView.view()), "new view is not from the leader");
    validateQuorum(newView.reports(), LockReport::ordererId);
    for (LockReport report : newView.reports()) {
      require(!report.lockRank().isAbove(newView.base().getRank()), "base is below a lock");
      verifySignature(
          report.ordererId(),
          payloads.encodeViewChange(newView.view(), report.lockRank()),
          report.signature());
    }
    validateLock(newView.base(), newView.view());
  }

  public void validateEquivocation(Equivocation proof) {
    Statement first = proof.first().statement();
    Statement second = proof.second().statement();
    require(
        proof.first().ordererId() == proof.second().ordererId()
            && first.phase() == second.phase()
            && first.getRank().equals(second.getRank())
            && !first.equals(second),
        "the votes of an equivocation proof do not conflict");
    validateVote(proof.first());
    validateVote(proof.second());
  }

  private void validateLock(Certificate lock, long view) {
    require(
        lock.getPhase() == Phase.PREPARE && lock.getView() < view,
        "lock is not a prepare certificate of an earlier view");
    validateCertificate(lock);
  }

  private <T> void validateQuorum(List<T> items, ToIntFunction<T> getOrdererId) {
    require(items.size() == membership.quorumSize(), "signer count is not the quorum size");
    for (int i = 1; i < items.size(); i++) {
      require(
          getOrdererId.applyAsInt(items.get(i - 1)) < getOrdererId.applyAsInt(items.get(i)),
          "signers are not strictly ascending");
    }
  }

  private void verifySignature(int ordererId, ByteString payload, ByteString signature) {
    require(signer.verify(ordererId, payload, signature), "signature is invalid");
  }

  private static void require(boolean condition, String reason) {
    if (!condition) {
      throw new InvalidMessageException(reason);
    }
  }
}

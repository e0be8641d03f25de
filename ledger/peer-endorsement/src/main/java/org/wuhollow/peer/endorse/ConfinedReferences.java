package org.wuhollow.peer.endorse;

import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Keeps the requests of a confined identity apart from those of its member's other identities, with
 * which it shares the references. Equal arguments of two such identities concern different assets,
 * and a comparison would let the confined one guess the other's amounts.
 */
final class ConfinedReferences {
  private ConfinedReferences() {}

  /**
   * Returns what {@code repeat} may learn of {@code failure}, the result of its reference check.
   */
  static @Nullable Failure restrictFailure(
      @Nullable Failure failure, Proposal repeat, Credential creator, LedgerSnapshot snapshot) {
    if (failure == null
        || !failure.hasReferenceHolder()
        || failure.getReferenceHolder().getFlag() == ValidityFlag.REFERENCE_CANCELLED) {
      return failure;
    }
    boolean isConfined = creator.findCustomer().isPresent();
    if (failure.getHolderProposal().isEmpty()) {
      return isConfined && !repeat.isReferenceCall()
          ? Failure.newBuilder()
              .setCode(Failure.Code.UNAVAILABLE)
              .setMessage(
                  "the reference is taken, and the peer needs block "
                      + failure.getReferenceHolder().getHeight()
                      + " to tell by which identity")
              .build()
          : failure;
    }
    Proposal holder = Proposal.decode(failure.getHolderProposal());
    if (holder.identity().equals(repeat.identity())
        || !(isConfined || wasConfined(holder, snapshot))) {
      return failure;
    }
    Failure.Builder restricted = failure.toBuilder().setIsOtherRequest(!repeat.isReferenceCall());
    return (isConfined ? restricted.clearHolderRejectionMessage() : restricted).build();
  }

  /** The confinement of a name never changes, and its record outlasts a revocation. */
  private static boolean wasConfined(Proposal holder, LedgerSnapshot snapshot) {
    StateEntry entry = snapshot.get(holder.createIdentityKey());
    try {
      return entry != null
          && Caller.findCustomer(ClientRecord.parseFrom(entry.value()).getRolesList()).isPresent();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }
}

package org.wuhollow.peer.reference;

import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Keeps the requests of a confined identity apart from those of its member's other identities, for
 * the references that they shared under rules version 4. Equal arguments of two such identities
 * concern different assets, and a comparison would let the confined one guess the other's amounts.
 */
record SharedReferences(IdentityCustomers customers) {
  /** Returns what {@code repeat} may learn of {@code failure}, which describes such a holder. */
  Failure restrictFailure(Failure failure, Proposal repeat) {
    if (!failure.hasReferenceHolder()
        || failure.getReferenceHolder().getFlag() == ValidityFlag.REFERENCE_CANCELLED) {
      return failure;
    }
    boolean isConfined = customers.findCustomer(repeat.identity()).isPresent();
    if (failure.getHolderProposal().isEmpty()) {
      long height = failure.getReferenceHolder().getHeight();
      // Only the block names the holder's identity.
      return isConfined || (!failure.getIsOtherRequest() && customers.mayHaveCustomerAt(height))
          ? Failure.newBuilder()
              .setCode(Failure.Code.UNAVAILABLE)
              .setMessage(
                  "the reference is taken, and the peer needs block "
                      + height
                      + " to tell by which identity")
              .build()
          : failure;
    }
    String holder = Proposal.decode(failure.getHolderProposal()).identity();
    if (holder.equals(repeat.identity())
        || !(isConfined || customers.findCustomer(holder).isPresent())) {
      return failure;
    }
    Failure.Builder restricted = failure.toBuilder().setIsOtherRequest(true);
    return (isConfined ? restricted.clearHolderRejectionMessage() : restricted).build();
  }
}

package org.wuhollow.client;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation that exceeded its requester's {@code approval_above}.
 *
 * @param amount the sum that counts against limits, in major units
 * @param decidedBy the identity whose transaction took the reference, if a peer has that block
 */
public record ApprovalRequest(
    String id,
    Status status,
    String requester,
    String reference,
    BigDecimal amount,
    Instant expires,
    boolean isAtomic,
    List<Operation.Part> parts,
    @Nullable String decidedBy) {
  /** Only a pending request can be approved. */
  public enum Status {
    PENDING,
    /** The operation has committed. */
    APPROVED,
    /** The reference is cancelled. */
    DECLINED,
    /** The reference holds a rejection of the operation. */
    REJECTED,
    /** Another operation has taken the reference. */
    SUPERSEDED,
    /** A repeat of the operation renews the request. */
    EXPIRED,
    /**
     * The requester was revoked or enrolled again, or has repeated the request with another amount.
     */
    VOID
  }

  public ApprovalRequest {
    parts = List.copyOf(parts);
  }

  /** Returns the operation whose submission approves and executes this request. */
  public Operation createApproval(ClientIdentity approver) {
    List<Operation> operations = new ArrayList<>();
    for (Operation.Part part : parts) {
      operations.add(
          part.isPermit()
              ? operations
                  .removeLast()
                  .withPermit(part.contract(), part.function(), part.arguments())
              : Operation.of(approver, part.contract(), part.function(), part.arguments()));
    }
    return (isAtomic ? Operation.ofAll(operations) : operations.getFirst())
        .withReference(reference)
        .withApprovalId(id);
  }
}

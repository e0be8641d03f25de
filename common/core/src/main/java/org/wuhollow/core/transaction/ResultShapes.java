package org.wuhollow.core.transaction;

import java.util.List;

/**
 * The shapes of well-formed results that correct endorsers produce. From rules version 5,
 * validators refuse all others. Decoders accept them, since earlier blocks can hold them as valid.
 */
public final class ResultShapes {
  /** All operations, and the nested calls that one transaction may make. */
  private static final int MAX_CALL_COUNT = AtomicCalls.MAX_CALL_COUNT + 1_024;

  private ResultShapes() {}

  public static boolean isAllowed(ProposalView proposal, ResultView result) {
    List<Payment> payments = result.payments();
    for (int i = 0; i < payments.size(); i++) {
      List<Payment.Leg> legs = payments.get(i).legs();
      boolean isTransfer = legs.size() == 2 && legs.get(0).isDebit() && !legs.get(1).isDebit();
      if (legs.size() > 1 && !isTransfer) {
        return false;
      }
    }
    Composition composition = result.composition();
    // One member alone endorses such a result, so it must not concern another one.
    if (proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
        && result.kind() == ResultKind.EXECUTION
        && composition.isEmpty()) {
      return payments.isEmpty()
          && result.secrets().values().stream()
              .flatMap(value -> value.secret().header().readers().stream())
              .allMatch(reader -> reader.organizationId() == proposal.organizationId());
    }
    return composition.calls().size() <= MAX_CALL_COUNT;
  }
}

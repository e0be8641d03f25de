package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/** The fields of a proposal that name what it runs. The encoding of its result depends on them. */
public interface ProposalFields {
  int REFERENCE_FUNCTION_ID = Integer.MAX_VALUE;

  int contractId();

  int functionId();

  List<Optional<ByteString>> arguments();

  /** Returns a list equal to {@link #arguments}, for a caller that reads few of them. */
  default List<Optional<ByteString>> viewArguments() {
    return arguments();
  }

  boolean hasReference();

  /**
   * Returns whether the arguments hold a list of operations, which is then in place of one call.
   */
  default boolean isAtomic() {
    return AtomicCalls.isReservedFunction(contractId(), functionId())
        && listCalls().getFirst().contractId() != AtomicCalls.CONTRACT_ID;
  }

  /** Returns the operations, each followed by its permits. */
  default List<FunctionCall> listCalls() {
    return AtomicCalls.decodeCalls(contractId(), functionId(), arguments());
  }

  default List<FunctionCall> listOperations() {
    return listCalls().stream().filter(call -> !call.isPermit()).toList();
  }

  static boolean isReferenceCall(ProposalFields proposal) {
    return proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
        && proposal.functionId() == REFERENCE_FUNCTION_ID
        && proposal.hasReference();
  }
}

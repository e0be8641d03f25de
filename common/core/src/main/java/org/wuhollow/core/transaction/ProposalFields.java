package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/** What the encoding of a result depends on in its proposal. */
interface ProposalFields {
  int REFERENCE_FUNCTION_ID = Integer.MAX_VALUE;

  int contractId();

  int functionId();

  List<Optional<ByteString>> arguments();

  boolean hasReference();

  static boolean isReferenceCall(ProposalFields proposal) {
    return proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
        && proposal.functionId() == REFERENCE_FUNCTION_ID
        && proposal.hasReference();
  }
}

package org.wuhollow.peer.report;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.FunctionDefinition;

/** Asks a contract whether a valid transaction did what its function and arguments say. */
final class EffectsVerifier {
  private static final StateReader EMPTY_STATE =
      new StateReader() {
        @Override
        public @Nullable Row get(byte[] key) {
          return null;
        }

        @Override
        public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
          return List.of();
        }
      };

  private EffectsVerifier() {}

  /**
   * Throws {@link ContractRejection} if not. A function that {@code contract} lacks is not checked.
   */
  static void verifyEffects(
      NetworkConfiguration configuration,
      OrganizationDirectory organizations,
      ContractReports contract,
      Proposal proposal,
      TransactionResult result,
      ExecutedCall call) {
    FunctionDefinition function = call.function().findDefinition(configuration);
    if (function == null) {
      return;
    }
    var effects =
        new CommittedEffects(
            function.getName(),
            call.keyIndexes().stream()
                .distinct()
                .map(
                    index ->
                        StateKeys.getContractKey(result.keys().get(index).stateKey())
                            .toStringUtf8())
                .toList(),
            Set.copyOf(result.requiredOrganizations().toList()));
    Map<String, String> arguments = call.function().getNamedArguments(function);
    var invocation =
        new Invocation(
            new Caller(
                organizations.findById(proposal.organizationId()).orElseThrow(),
                proposal.identity(),
                Set.of()),
            function.getParameterNamesList().stream()
                .<@Nullable String>map(arguments::get)
                .toList(),
            proposal.timestampMs(),
            new byte[Hash.BYTES],
            organizations,
            0);
    try {
      contract.checkEffects(effects, invocation, EMPTY_STATE);
    } catch (ContractRejection e) {
      throw new ContractRejection(
          "the transaction's result is not that of "
              + function.getName()
              + ", so it has no proof: "
              + e.getMessage());
    }
  }
}

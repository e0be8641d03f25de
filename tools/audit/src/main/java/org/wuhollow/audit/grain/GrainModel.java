package org.wuhollow.audit.grain;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.model.CallModel.Answer;
import org.wuhollow.audit.model.ContractInvariants;
import org.wuhollow.audit.model.ContractModel;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;

/** The audit's model of all versions of the grain contract. */
public final class GrainModel implements ContractModel {
  static final String CONTRACT_NAME = "grain";

  private record GrainCalls(QueryAnswers answers, ExpectedChanges expectedChanges)
      implements CallModel {
    @Override
    public Answer prepareAnswer(int callerId, String function, List<String> arguments) {
      return answers.prepareAnswer(callerId, function, arguments);
    }

    @Override
    public List<ObjectNode> listSizeLimitedPages(@Nullable JsonNode answer) {
      return QueryAnswers.listSizeLimitedPages(answer);
    }

    @Override
    public Optional<String> findPartialApplication(
        Transaction transaction, List<AppliedChange> changes) {
      return expectedChanges.findDifference(transaction, changes);
    }
  }

  static Optional<ContractDefinition> findContract(Configuration configuration) {
    return configuration.getContractsList().stream()
        .filter(contract -> contract.getName().equals(CONTRACT_NAME))
        .findFirst();
  }

  @Override
  public String getContractName() {
    return CONTRACT_NAME;
  }

  @Override
  public ContractInvariants createInvariants(SecretOpener opener) {
    return new GrainInvariants(opener);
  }

  @Override
  public String getDisplayField() {
    return QueryAnswers.DISPLAY_FIELD;
  }

  @Override
  public List<String> listSecretFields() {
    return QueryAnswers.SECRET_FIELDS;
  }

  @Override
  public CallModel createCallModel(
      StateView state, Configuration configuration, SecretOpener opener, PaymentSums sums) {
    return new GrainCalls(
        new QueryAnswers(state, configuration, opener, sums),
        new ExpectedChanges(
            findContract(configuration).orElse(ContractDefinition.getDefaultInstance())));
  }
}

package org.wuhollow.audit.model;

import java.util.List;
import java.util.ServiceLoader;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.protocol.Configuration;

/** A second implementation of what a contract's transactions, indexes and queries must yield. */
public interface ContractModel {
  /** Returns the model that the class path provides as a service. */
  static ContractModel loadModel() {
    return ServiceLoader.load(ContractModel.class, ContractModel.class.getClassLoader())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("the class path provides no ContractModel"));
  }

  String getContractName();

  ContractInvariants createInvariants(SecretOpener opener);

  /** Returns the name of the field of answers that {@link CallModel} does not compute. */
  String getDisplayField();

  /** Returns the names of the fields of answers that hold a confidential amount. */
  List<String> listSecretFields();

  /** The result holds until the next configuration. */
  CallModel createCallModel(
      StateView state, Configuration configuration, SecretOpener opener, PaymentSums sums);
}

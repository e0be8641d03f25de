package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.contract.spi.SecretStep;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.SignedProposal;

/** Computes the result of one authenticated proposal, or the record of its rejection. */
final class ProposalRun {
  /**
   * A result, and what the creator's client gets with it.
   *
   * @param forwardedValues what the other endorsers need to compute the result
   * @param rejectionMessage empty unless the result holds that message encrypted
   */
  record EncodedResult(
      TransactionResult result,
      ByteString bytes,
      ByteString forwardedValues,
      String rejectionMessage) {}

  /** Reproduces the reads of another member's rejection, whose reason only that member can see. */
  private static final SecretVault REJECTING_VAULT =
      new SecretVault() {
        @Override
        public SecretReader getReader() {
          return SecretReader.NONE;
        }

        @Override
        public byte[] encodeAmount(SecretAmount amount) {
          return new SecretAmount.Public(0).encode();
        }

        @Override
        public byte[] encryptArgument(int index, List<Integer> readerIds) {
          return new byte[0];
        }

        @Override
        public int verifySteps(List<SecretStep> steps) {
          return REFUSED;
        }
      };

  private final FunctionRunner runner;
  private final SignedProposal signed;
  private final CallBatch.Call call;
  private final Proposal proposal;
  private final NetworkConfiguration configuration;
  private final Hash id;
  private final Credential creator;
  private final EncryptionSource values;
  private List<Reservations.Outflow> outflows = List.of();

  /** The accounts whose balances the run has read. */
  private Set<String> checkedAccountKeys = Set.of();

  /** {@code isOwn} says that this peer belongs to the creator's organization. */
  ProposalRun(
      FunctionRunner runner,
      SignedProposal signed,
      CallBatch.Call call,
      Hash id,
      Credential creator,
      boolean isOwn) {
    this.runner = runner;
    this.signed = signed;
    this.call = call;
    this.id = id;
    this.creator = creator;
    proposal = call.proposal();
    configuration = call.snapshot().getConfiguration();
    Keyring keyring = runner.getMemberSecrets().keyring();
    values =
        isOwn
            ? new ValueWriter(keyring, configuration, proposal, signed, id)
            : new ForwardedValues(keyring, configuration, proposal, signed.getSecrets());
  }

  /** Returns the proposal with the texts of the secret arguments that this peer has. */
  Proposal getPlainProposal() {
    return values instanceof ValueWriter writer ? writer.getPlainProposal() : proposal;
  }

  /** Throws {@link RequestFailure}. */
  EncodedResult computeResult() {
    try {
      return proposal.isReferenceCall() ? cancelReference() : runOrRecordRejection();
    } catch (MissingKeyException e) {
      throw new RequestFailure(Failure.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** Returns what an endorsement of {@code result}, the computed one, must reserve at this peer. */
  List<Reservations.Outflow> listOutflows(TransactionResult result) {
    return result.kind() == ResultKind.EXECUTION ? outflows : List.of();
  }

  private EncodedResult cancelReference() {
    TransactionResult record =
        TransactionResult.createRecord(
                ResultKind.REFERENCE_CANCELLATION,
                proposal.organizationId(),
                creator.identityVersion(),
                "")
            .withMembersVersion(configuration.getMembersVersion());
    return new EncodedResult(record, record.encode(), ByteString.EMPTY, "");
  }

  private EncodedResult runOrRecordRejection() {
    var state = ChargingStateReader.createForCall(call.snapshot(), proposal.contractId());
    if (!signed.getRecordsRejection()
        || (values instanceof ForwardedValues && !signed.getIsRejectionContended())) {
      return runContract(state, state.budget());
    }
    var reads = new RecordingStateReader(state);
    try {
      return runContract(reads, state.budget());
    } catch (RequestFailure e) {
      if (e.getFailure().getCode() != Failure.Code.REJECTED) {
        throw e;
      }
      TransactionCipher cipher = createCipher();
      return encodeResult(
          cipher,
          () ->
              RejectionRecords.createRecord(
                  e,
                  reads,
                  signed,
                  call,
                  creator.identityVersion(),
                  cipher,
                  !checkedAccountKeys.isEmpty()));
    }
  }

  private EncodedResult runContract(StateReader state, ReadBudget budget) {
    ContractDefinition contract = FunctionRunner.resolveContract(proposal, false, configuration);
    if (!configuration.mayTransact(
        proposal.organizationId(), contract.getId(), proposal.functionId())) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          configuration.getOrganizationName(proposal.organizationId()) + " is suspended");
    }
    FunctionDefinition function = contract.getFunctions(proposal.functionId());
    checkSecretArguments(function);
    TransactionCipher cipher = createCipher();
    var evaluator =
        new SecretEvaluator(proposal.organizationId(), function.getParameterNamesList(), cipher);
    checkedAccountKeys = evaluator.getOutflowsByAccountKey().keySet();
    SecretVault vault =
        values instanceof ForwardedValues forwarded && forwarded.isRejection()
            ? REJECTING_VAULT
            : evaluator;
    SimulationResult simulation =
        runner.runFunction(
            call.snapshot(),
            contract,
            proposal,
            creator.roles(),
            id.toByteArray(),
            new FunctionRunner.Access(state, budget, vault));
    return requireFit(
        encodeResult(
            cipher,
            () -> {
              TransactionResult result =
                  ResultConverter.convertResult(
                      simulation, contract, creator.identityVersion(), configuration);
              outflows =
                  cipher.selectArbitratedOutflows(
                      evaluator.getOutflowsByAccountKey(), result.keys());
              return result.withSecrets(
                  cipher.buildSecrets(evaluator.listPayments(), result.keys()));
            }));
  }

  /** This is no rejection, because the record of one would publish the plain argument. */
  private void checkSecretArguments(FunctionDefinition function) {
    for (int index = 0; index < proposal.arguments().size(); index++) {
      ByteString argument = proposal.arguments().get(index).orElse(null);
      boolean isSecret = argument != null && SecretValue.isSecretArgument(argument);
      if (argument != null && isSecret != function.getSecretParametersList().contains(index)) {
        throw new RequestFailure(
            Failure.Code.INVALID_REQUEST,
            "argument "
                + function.getParameterNames(index)
                + " must be "
                + (isSecret ? "text" : "secret")
                + " under configuration "
                + configuration.getNumber());
      }
      if (isSecret && configuration.getEncryptionKeys(proposal.organizationId()).isEmpty()) {
        throw new RequestFailure(
            Failure.Code.INVALID_REQUEST,
            configuration.getOrganizationName(proposal.organizationId())
                + " needs an encryption key to pass a secret argument");
      }
    }
  }

  /** An installed contract can bypass the checks in its own process, and send any result. */
  private EncodedResult encodeResult(
      TransactionCipher cipher, Supplier<TransactionResult> converter) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    try {
      TransactionResult result = converter.get();
      ByteString bytes = result.encode(proposal.arguments());
      if (!Objects.requireNonNull(contract).getCodeHash().isEmpty()) {
        result = TransactionResult.decode(proposal, bytes, configuration.getRulesVersion());
      }
      ByteString forwardedValues =
          values instanceof ValueWriter ? cipher.encodeForwardedValues(result) : ByteString.EMPTY;
      return new EncodedResult(result, bytes, forwardedValues, cipher.getSealedMessage());
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.CONTRACT_FAILED, "the contract's result is malformed: " + e.getMessage());
    }
  }

  private EncodedResult requireFit(EncodedResult encoded) {
    int transactionBytes = signed.getProposal().size() + encoded.bytes().size();
    int maxBytes = configuration.getLimits().getMaxTransactionBytes();
    if (transactionBytes > maxBytes) {
      throw new RequestFailure(
          Failure.Code.REJECTED,
          "the proposal and its result have "
              + transactionBytes
              + " bytes; max_transaction_bytes is "
              + maxBytes);
    }
    return encoded;
  }

  private TransactionCipher createCipher() {
    return new TransactionCipher(runner.getMemberSecrets(), call.snapshot(), proposal, values);
  }
}

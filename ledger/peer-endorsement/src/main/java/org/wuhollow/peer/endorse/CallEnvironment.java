package org.wuhollow.peer.endorse;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.ContractCalls;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.contract.spi.FundsUnavailableException;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.FlagDescriber;
import org.wuhollow.core.transaction.OperationResults;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.Failure;

/** Runs the calls of one proposal or query at this peer, within one read budget. */
final class CallEnvironment implements CallSequence.Environment {
  private final FunctionRunner runner;
  private final NetworkConfiguration configuration;
  private final Proposal proposal;
  private final Credential creator;
  private final byte[] transactionId;
  private final ProposalReads reads;
  private final CallVaults vaults;
  private final MemberControls controls;
  private final OutputMeter outputs;
  private boolean isQueryProposal;
  private int runningCallCount;

  CallEnvironment(
      FunctionRunner runner,
      Proposal proposal,
      Credential creator,
      byte[] transactionId,
      ProposalReads reads,
      CallVaults vaults,
      MemberControls controls) {
    this.controls = controls;
    this.runner = runner;
    this.proposal = proposal;
    this.creator = creator;
    this.transactionId = transactionId;
    this.reads = reads;
    this.vaults = vaults;
    configuration = reads.getConfiguration();
    outputs = new OutputMeter(configuration);
  }

  /** Returns the answer. Throws {@link RequestFailure}. */
  static byte[] runQuery(
      FunctionRunner runner,
      LedgerSnapshot snapshot,
      Proposal query,
      Credential creator,
      MemberControls controls) {
    CallVaults vaults =
        call ->
            SecretVault.forReading(
                runner.getMemberSecrets().createReader(snapshot, call.target().contractId()));
    var environment =
        new CallEnvironment(
            runner,
            query,
            creator,
            new byte[Hash.BYTES],
            new ProposalReads(snapshot, false),
            vaults,
            controls);
    return environment.runProposal(true).results().firstEntry().getValue().returnValue();
  }

  /** Throws {@link RequestFailure}, whose message names the operation of an atomic proposal. */
  CallSequence.Outcome runProposal(boolean isQuery) {
    List<CallSequence.Operation> operations =
        ProposalCalls.resolveOperations(proposal, isQuery, configuration);
    isQueryProposal = isQuery;
    boolean isAtomic = ProposalCalls.isAtomic(proposal);
    var sequence = new CallSequence(this);
    RequestFailure failure;
    try {
      return sequence.runOperations(operations, isAtomic);
    } catch (ContractRejection e) {
      failure = new RequestFailure(e);
    } catch (RequestFailure e) {
      failure = e;
    }
    if (!isAtomic) {
      throw failure;
    }
    int index = sequence.getOperationIndex();
    throw failure.withMessage(
        OperationResults.formatMessage(
            index,
            operations.get(index).call().target().functionName(),
            failure.getFailure().getMessage()));
  }

  /** No validator repeats a query's scans, and a default page must fit under any limits. */
  private int getMaxRangeRows() {
    return Math.max(
        configuration.getLimits().getMaxRangeRows(),
        isQueryProposal ? ConfigurationDefaults.LIMITS.getMaxRangeRows() : 0);
  }

  @Override
  public Optional<FunctionTarget> findTarget(String contractName, String functionName) {
    return ProposalCalls.findTarget(contractName, functionName, configuration);
  }

  @Override
  public StateReader getSnapshot(int contractId) {
    return isQueryProposal ? reads.getReader(contractId) : reads.getLimitedReader(contractId);
  }

  @Override
  public SimulationResult runCall(Call call, StateReader state, ContractCalls calls) {
    FunctionTarget target = call.target();
    int callerId = proposal.organizationId();
    if (!target.isQuery()
        && !configuration.mayTransact(callerId, target.contractId(), target.functionId())) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED, configuration.getOrganizationName(callerId) + " is suspended");
    }
    if (controls.limits() != null) {
      controls.limits().checkFunction(target);
    }
    OrganizationDirectory organizations = runner.getDirectory(configuration);
    Organization organization = organizations.findById(callerId).orElseThrow();
    var caller = new Caller(organization, proposal.identity(), creator.roles());
    var invocation =
        new Invocation(
            call.isSigned() ? caller : Invocation.createHiddenCaller(caller),
            call.arguments(),
            proposal.timestampMs(),
            transactionId,
            organizations,
            getMaxRangeRows(),
            vaults.createVault(call),
            calls);
    SimulationResult result;
    runningCallCount++;
    try {
      result =
          controls.function() != null
              ? Simulation.runWithConditions(controls.function(), invocation, state)
              : runner.runFunction(
                  Objects.requireNonNull(configuration.findContract(target.contractId())),
                  target.functionId(),
                  invocation,
                  state);
    } catch (MissingKeyException e) {
      throw new RequestFailure(Failure.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (FundsUnavailableException e) {
      throw new RequestFailure(
          Failure.Code.FUNDS_UNAVAILABLE,
          "insufficient funds in "
              + FlagDescriber.describeKey(
                  StateKeys.create(target.contractId(), e.getAccountKey()), configuration));
    } finally {
      runningCallCount--;
    }
    if (!target.isQuery()) {
      reads.checkBudget();
      vaults.completeCall(call, invocation.secrets());
      outputs.addCall(call, runningCallCount > 0, result, vaults.getPaymentCount());
    }
    return result;
  }

  @Override
  public Optional<byte[]> findSealedArgument(int argumentIndex) {
    return vaults.findSealedArgument(argumentIndex);
  }
}

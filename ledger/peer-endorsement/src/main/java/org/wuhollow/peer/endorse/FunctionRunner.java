package org.wuhollow.peer.endorse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.FundsUnavailableException;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.contract.ContractFailedException;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.contract.ContractUnavailableException;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;

/** Resolves a proposal's function and runs it. Thread-safe. */
public final class FunctionRunner {
  private static final Logger LOG = LoggerFactory.getLogger(FunctionRunner.class);

  private record CachedDirectory(long configurationNumber, OrganizationDirectory directory) {}

  /** What one call can read. {@code state} charges {@code budget}. */
  record Access(StateReader state, ReadBudget budget, SecretVault vault) {}

  private final ContractRuntime runtime;
  private final MemberSecrets memberSecrets;
  private volatile CachedDirectory cachedDirectory =
      new CachedDirectory(-1, new OrganizationDirectory(List.of()));

  public FunctionRunner(ContractRuntime runtime, MemberSecrets memberSecrets) {
    this.runtime = runtime;
    this.memberSecrets = memberSecrets;
  }

  MemberSecrets getMemberSecrets() {
    return memberSecrets;
  }

  static Proposal decodeProposal(ByteString bytes, NetworkConfiguration configuration) {
    checkProposalSize(bytes, configuration);
    return decodeProposal(bytes);
  }

  static void checkProposalSize(ByteString bytes, NetworkConfiguration configuration) {
    int maxBytes = configuration.getLimits().getMaxTransactionBytes();
    if (bytes.size() > maxBytes) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          "the request has " + bytes.size() + " bytes; max_transaction_bytes is " + maxBytes);
    }
  }

  static Proposal decodeProposal(ByteString bytes) {
    try {
      return Proposal.decode(bytes, NetworkConfiguration.RULES_VERSION);
    } catch (MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST, "the request is malformed: " + e.getMessage());
    }
  }

  /** Returns the proposal's contract, if it has such a function of the expected kind. */
  static ContractDefinition resolveContract(
      Proposal proposal, boolean isQuery, NetworkConfiguration configuration) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    if (contract == null || proposal.functionId() >= contract.getFunctionsCount()) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          "no contract "
              + proposal.contractId()
              + " with function "
              + proposal.functionId()
              + " is defined");
    }
    FunctionDefinition function = contract.getFunctions(proposal.functionId());
    if (function.getIsQuery() != isQuery) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          function.getName()
              + (isQuery ? " changes the ledger; submit it" : " is a query; evaluate it"));
    }
    if (proposal.arguments().size() > function.getParameterNamesCount()) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          function.getName()
              + " takes at most "
              + function.getParameterNamesCount()
              + " arguments");
    }
    return contract;
  }

  /** Returns a key that the proposal will probably read, or null. */
  @Nullable ByteString predictStateKey(Proposal proposal, NetworkConfiguration configuration) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    if (contract == null || proposal.isReferenceCall()) {
      return null;
    }
    try {
      String key =
          runtime.predictKey(
              contract,
              proposal.functionId(),
              createArgumentView(proposal),
              getDirectory(configuration));
      return key == null ? null : StateKeys.create(contract.getId(), key);
    } catch (ContractRejection | ContractUnavailableException reportedByRunFunction) {
      return null;
    }
  }

  SimulationResult runFunction(
      LedgerSnapshot snapshot,
      ContractDefinition contract,
      Proposal proposal,
      Set<String> roles,
      byte[] transactionId) {
    var state = ChargingStateReader.createForCall(snapshot, contract.getId());
    SecretVault vault =
        SecretVault.forReading(memberSecrets.createReader(snapshot, contract.getId()));
    return runFunction(
        snapshot,
        contract,
        proposal,
        roles,
        transactionId,
        new Access(state, state.budget(), vault));
  }

  /** {@code access} reads {@code snapshot}. */
  SimulationResult runFunction(
      LedgerSnapshot snapshot,
      ContractDefinition contract,
      Proposal proposal,
      Set<String> roles,
      byte[] transactionId,
      Access access) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    OrganizationDirectory organizations = getDirectory(configuration);
    Caller caller =
        new Caller(
            organizations.findById(proposal.organizationId()).orElseThrow(),
            proposal.identity(),
            roles);
    Invocation invocation =
        new Invocation(
            caller,
            decodeArguments(proposal),
            proposal.timestampMs(),
            transactionId,
            organizations,
            configuration.getLimits().getMaxRangeRows(),
            access.vault());

    SimulationResult result = callRuntime(contract, proposal, invocation, access.state());
    if (access.budget().isExceeded()
        && !contract.getFunctions(proposal.functionId()).getIsQuery()) {
      throw new RequestFailure(
          Failure.Code.REJECTED,
          "the transaction exceeds the read budget of a block; read fewer keys, ranges or bytes");
    }
    return result;
  }

  private SimulationResult callRuntime(
      ContractDefinition contract, Proposal proposal, Invocation invocation, StateReader state) {
    try {
      return invocation
          .secrets()
          .runSimulation(
              () -> runtime.runFunction(contract, proposal.functionId(), invocation, state));
    } catch (ContractRejection e) {
      throw new RequestFailure(e);
    } catch (FundsUnavailableException e) {
      throw new RequestFailure(Failure.Code.FUNDS_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (ContractUnavailableException | MissingKeyException e) {
      throw new RequestFailure(Failure.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (UncheckedIOException | RequestFailure e) {
      // A fault of this peer or of the request says nothing about the contract.
      throw e;
    } catch (RuntimeException e) {
      String name =
          contract.getName() + "." + contract.getFunctions(proposal.functionId()).getName();
      LOG.debug("Function {} failed", name, e);
      throw new RequestFailure(
          Failure.Code.CONTRACT_FAILED,
          name + " failed: " + (e instanceof ContractFailedException ? e.getMessage() : e));
    }
  }

  private static List<@Nullable String> decodeArguments(Proposal proposal) {
    List<@Nullable String> arguments = new ArrayList<>(proposal.arguments().size());
    for (Optional<ByteString> argument : proposal.arguments()) {
      if (argument.isPresent() && SecretValue.isSecretArgument(argument.get())) {
        arguments.add("");
        continue;
      }
      if (argument.isPresent() && !argument.get().isValidUtf8()) {
        throw new RequestFailure(
            Failure.Code.INVALID_REQUEST, "argument " + arguments.size() + " is not UTF-8");
      }
      arguments.add(decodeArgument(argument));
    }
    return arguments;
  }

  /** Decodes only the arguments that are read. */
  @SuppressWarnings("NullAway") // Guava's function may return null.
  private static List<@Nullable String> createArgumentView(Proposal proposal) {
    return Lists.transform(proposal.arguments(), FunctionRunner::decodeArgument);
  }

  private static @Nullable String decodeArgument(Optional<ByteString> argument) {
    return argument.isPresent() ? argument.get().toStringUtf8() : null;
  }

  private OrganizationDirectory getDirectory(NetworkConfiguration configuration) {
    CachedDirectory cached = cachedDirectory;
    if (cached.configurationNumber() != configuration.getNumber()) {
      cached =
          new CachedDirectory(
              configuration.getNumber(),
              OrganizationDirectories.createDirectory(configuration, configuration.getNumber()));
      cachedDirectory = cached;
    }
    return cached.directory();
  }
}

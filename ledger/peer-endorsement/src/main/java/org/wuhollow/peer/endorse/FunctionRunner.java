package org.wuhollow.peer.endorse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.FundsUnavailableException;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.contract.ContractFailedException;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.contract.ContractUnavailableException;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;

/** Decodes proposals, and runs single functions. Thread-safe. */
public final class FunctionRunner {
  private static final Logger LOG = LoggerFactory.getLogger(FunctionRunner.class);

  private record CachedDirectory(long configurationNumber, OrganizationDirectory directory) {}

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

  /** See {@link ContractRuntime#scheduleTasks}. */
  <T> IntFunction<T> scheduleTasks(int taskCount, IntFunction<T> task, long deadlineNanos) {
    return runtime.scheduleTasks(taskCount, task, deadlineNanos);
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

  /** Returns a key that the proposal will probably read, or null. */
  @Nullable ByteString predictStateKey(Proposal proposal, NetworkConfiguration configuration) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    if (contract == null || proposal.isReferenceCall() || ProposalCalls.isAtomic(proposal)) {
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

  /** Throws {@link ContractRejection}, or {@link RequestFailure} for any other failure. */
  SimulationResult runFunction(
      ContractDefinition contract, int functionId, Invocation invocation, StateReader state) {
    try {
      return invocation
          .secrets()
          .runSimulation(() -> runtime.runFunction(contract, functionId, invocation, state));
    } catch (ContractUnavailableException | MissingKeyException e) {
      throw new RequestFailure(Failure.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (ContractRejection
        | FundsUnavailableException
        | UncheckedIOException
        | RequestFailure e) {
      // A refusal, or a fault of this peer or of the request, is no failure of the contract.
      throw e;
    } catch (RuntimeException e) {
      String name = contract.getName() + "." + contract.getFunctions(functionId).getName();
      LOG.debug("Function {} failed", name, e);
      throw new RequestFailure(
          Failure.Code.CONTRACT_FAILED,
          name + " failed: " + (e instanceof ContractFailedException ? e.getMessage() : e));
    }
  }

  /** Decodes only the arguments that are read. */
  @SuppressWarnings("NullAway") // Guava's function may return null.
  private static List<@Nullable String> createArgumentView(Proposal proposal) {
    return Lists.transform(proposal.arguments(), FunctionRunner::decodeArgument);
  }

  private static @Nullable String decodeArgument(Optional<ByteString> argument) {
    return argument.isPresent() ? argument.get().toStringUtf8() : null;
  }

  OrganizationDirectory getDirectory(NetworkConfiguration configuration) {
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

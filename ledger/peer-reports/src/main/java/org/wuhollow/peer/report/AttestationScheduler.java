package org.wuhollow.peer.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Runs attestations on threads of their own, since any member may ask for one. Each installed
 * contract has a further thread, so that a slow JAR delays no other contract's proofs. Thread-safe.
 */
final class AttestationScheduler implements AutoCloseable {
  private final BlockSource blocks;
  private final Supplier<NetworkConfiguration> configuration;
  private final ExecutorService bundledExecutor = Threads.createPool("attest", 1);
  private final Map<Integer, ExecutorService> executorsByContractId = new ConcurrentHashMap<>();

  AttestationScheduler(BlockSource blocks, Supplier<NetworkConfiguration> configuration) {
    this.blocks = blocks;
    this.configuration = configuration;
  }

  /** {@code task} answers {@code request}. */
  void scheduleTask(AttestationRequest request, Runnable task) {
    bundledExecutor.execute(
        () ->
            findInstalledContractId(request)
                .map(
                    id ->
                        executorsByContractId.computeIfAbsent(
                            id, _ -> Threads.createPool("contract-attest", 1)))
                .ifPresentOrElse(executor -> executor.execute(task), task));
  }

  /** Returns once all tasks have ended. */
  @Override
  public void close() {
    bundledExecutor.close();
    executorsByContractId.values().forEach(ExecutorService::close);
  }

  private Optional<Integer> findInstalledContractId(AttestationRequest request) {
    NetworkConfiguration current = configuration.get();
    if (current.getContracts().stream().allMatch(contract -> contract.getCodeHash().isEmpty())) {
      return Optional.empty();
    }
    Stream<@Nullable ContractDefinition> contracts =
        request.hasReport()
            ? Stream.ofNullable(current.findContract(request.getReport().getContract()))
            : listCalledContractIds(request).stream().map(current::findContract);
    return contracts
        .filter(Objects::nonNull)
        .filter(contract -> !contract.getCodeHash().isEmpty())
        .map(ContractDefinition::getId)
        .max(Integer::compare);
  }

  private List<Integer> listCalledContractIds(AttestationRequest request) {
    try {
      BundleEntry.Transaction entry =
          OriginReader.findValidEntry(
              blocks.readBlock(request.getHeight()), request.getTransactionIndex());
      if (entry == null) {
        return List.of();
      }
      Proposal proposal = Proposal.decode(entry.proposal());
      return TransactionResult.decode(proposal, entry.result()).listCalls(proposal).stream()
          .map(call -> call.function().contractId())
          .toList();
    } catch (RuntimeException reportedByTheTask) {
      return List.of();
    }
  }
}

package org.wuhollow.peer.session;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.peer.contract.InstalledContract;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.SessionRequest;

/**
 * Gives each installed contract a queue and workers of its own. No other worker can call its
 * processes, so it delays no other contract, however requests are composed. Thread-safe.
 */
final class InstalledContractWorkers implements AutoCloseable {
  static final int WORKERS_PER_CONTRACT = 2;

  private final ContractStore store;
  private final ContractRuntime bundledContracts;
  private final Supplier<ValidationPriority> priorityFactory;
  private final BiFunction<FairQueue, ContractRuntime, Thread> workerStarter;
  private final Map<Integer, FairQueue> queuesByContractId = new HashMap<>();
  private final List<InstalledContract> runtimes = new ArrayList<>();
  private final List<Thread> workers = new ArrayList<>();
  private boolean isClosed;

  InstalledContractWorkers(
      ContractStore store,
      ContractRuntime bundledContracts,
      Supplier<ValidationPriority> priorityFactory,
      BiFunction<FairQueue, ContractRuntime, Thread> workerStarter) {
    this.store = store;
    this.bundledContracts = bundledContracts;
    this.priorityFactory = priorityFactory;
    this.workerStarter = workerStarter;
  }

  /** Returns the queue of the installed contract that the request calls first, if it does. */
  @Nullable FairQueue findQueue(SessionRequest message, NetworkConfiguration configuration) {
    ByteString proposal;
    if (message.getEndorse().getProposalsCount() > 0
        && !message.getEndorse().getProposals(0).getIsCancellation()) {
      proposal = message.getEndorse().getProposals(0).getProposal();
    } else if (message.getQuery().getQueriesCount() > 0) {
      proposal = message.getQuery().getQueries(0).getQuery();
    } else {
      return null;
    }
    ContractDefinition contract;
    try {
      contract = configuration.findContract(Proposal.decodeContractId(proposal));
    } catch (MalformedDataException e) {
      // A session worker reports it.
      return null;
    }
    return contract == null || contract.getCodeHash().isEmpty() ? null : getQueue(contract.getId());
  }

  synchronized void removeSession(Session session) {
    queuesByContractId.values().forEach(queue -> queue.removeSession(session));
  }

  synchronized int countQueuedRequests() {
    return queuesByContractId.values().stream().mapToInt(FairQueue::size).sum();
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    queuesByContractId.values().forEach(FairQueue::close);
    runtimes.forEach(InstalledContract::close);
    workers.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private synchronized @Nullable FairQueue getQueue(int contractId) {
    return isClosed ? null : queuesByContractId.computeIfAbsent(contractId, this::startWorkers);
  }

  private FairQueue startWorkers(int contractId) {
    FairQueue queue = FairQueue.createUnlimited(WORKERS_PER_CONTRACT, priorityFactory.get());
    for (int index = 0; index < WORKERS_PER_CONTRACT; index++) {
      InstalledContract runtime = new InstalledContract(contractId, store, bundledContracts);
      runtimes.add(runtime);
      workers.add(workerStarter.apply(queue, runtime));
    }
    return queue;
  }
}

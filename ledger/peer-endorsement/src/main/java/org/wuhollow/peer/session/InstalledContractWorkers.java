package org.wuhollow.peer.session;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.contract.InstalledContracts;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.SessionRequest;

/**
 * Gives each installed contract a queue and workers of its own. No other worker can call a child
 * process, so a slow contract delays only the requests in the queues of installed ones.
 * Thread-safe.
 */
final class InstalledContractWorkers implements AutoCloseable {
  private final int workersPerContract;
  private final Supplier<FairQueue> queueFactory;
  private final Function<FairQueue, Thread> workerStarter;
  private final Map<Integer, FairQueue> queuesByContractId = new HashMap<>();
  private final List<Thread> workers = new ArrayList<>();
  private final InstalledContracts contracts;
  private boolean isClosed;

  /** Closes {@code contracts}, which the workers call. */
  InstalledContractWorkers(
      InstalledContracts contracts,
      int workersPerContract,
      Supplier<FairQueue> queueFactory,
      Function<FairQueue, Thread> workerStarter) {
    this.contracts = contracts;
    this.workersPerContract = workersPerContract;
    this.queueFactory = queueFactory;
    this.workerStarter = workerStarter;
  }

  /** Returns the queue of the first installed contract that the first proposal names, if any. */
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
    try {
      for (int contractId : Proposal.decodeContractIds(proposal)) {
        ContractDefinition contract = configuration.findContract(contractId);
        if (contract != null && !contract.getCodeHash().isEmpty()) {
          return getQueue(contractId);
        }
      }
    } catch (MalformedDataException e) {
      // A session worker reports it.
    }
    return null;
  }

  synchronized void removeSession(Session session) {
    queuesByContractId.values().forEach(queue -> queue.removeSession(session));
  }

  synchronized boolean isIdle() {
    return queuesByContractId.values().stream().allMatch(FairQueue::isIdle);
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
    contracts.close();
    workers.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private synchronized @Nullable FairQueue getQueue(int contractId) {
    return isClosed ? null : queuesByContractId.computeIfAbsent(contractId, this::startWorkers);
  }

  private FairQueue startWorkers(int contractId) {
    FairQueue queue = queueFactory.get();
    for (int index = 0; index < workersPerContract; index++) {
      workers.add(workerStarter.apply(queue));
    }
    return queue;
  }
}

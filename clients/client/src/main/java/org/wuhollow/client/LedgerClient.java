package org.wuhollow.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.wuhollow.client.internal.grpc.ClientFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.TransactionStatus;

/**
 * One organization's connection to a network. It is thread-safe, and no method waits for the
 * network. All instances in a JVM share their threads; each connects to a node on first use.
 *
 * <p>A call that starts after another has completed sees at least that call's height, so a client
 * reads its own writes. Futures other than those of {@link #submit} and {@link #cancel} fail with
 * {@link LedgerException}.
 */
public interface LedgerClient extends AutoCloseable {
  /** Opens a client with the genesis and TLS keys in {@code organizationDirectory}. */
  static LedgerClient open(Path organizationDirectory) throws IOException {
    return ClientFactory.openClient(organizationDirectory);
  }

  /**
   * Opens a client whose futures complete on {@code callbackExecutor} instead of a virtual thread
   * each. With {@code Runnable::run}, callbacks run on the event loop and must not block.
   */
  static LedgerClient open(Path organizationDirectory, Executor callbackExecutor)
      throws IOException {
    return ClientFactory.openClient(organizationDirectory, callbackExecutor);
  }

  /**
   * Opens the connections that the first operations would wait for: to a peer of every organization
   * and to an orderer. It completes once a peer of this organization has answered.
   */
  CompletableFuture<Void> connect();

  /** Endorses and orders {@code operation}, with retries, and applies it at most once. */
  CompletableFuture<Outcome> submit(Operation operation);

  /**
   * Settles {@code reference} as never applied, unless it is settled already. The outcome is that
   * of whichever transaction holds the reference, so it can be {@link Outcome.AlreadyCommitted}.
   */
  default CompletableFuture<Outcome> cancel(
      ClientIdentity identity, String reference, Duration timeout) {
    return cancel(identity, reference, timeout, AttemptListener.NONE);
  }

  /** Cancels {@code reference}, with a listener as in {@link Operation#withListener}. */
  default CompletableFuture<Outcome> cancel(
      ClientIdentity identity, String reference, Duration timeout, AttemptListener listener) {
    return cancel(identity, reference, timeout, 0, listener);
  }

  /** Cancels {@code reference} once the client has reached {@code minHeight}. */
  CompletableFuture<Outcome> cancel(
      ClientIdentity identity,
      String reference,
      Duration timeout,
      long minHeight,
      AttemptListener listener);

  /** Cancels {@code reference} within {@link Operation#DEFAULT_TIMEOUT}. */
  default CompletableFuture<Outcome> cancel(ClientIdentity identity, String reference) {
    return cancel(identity, reference, Operation.DEFAULT_TIMEOUT);
  }

  /**
   * Looks up the {@link Outcome.AlreadyCommitted} or {@link Outcome.Rejected} that holds {@code
   * reference}. Empty means not settled so far: a pending transaction can still take it.
   */
  CompletableFuture<Optional<Outcome.Settled>> findOutcome(
      ClientIdentity identity, String reference);

  /** Looks up whether a gateway's token is revoked. */
  default CompletableFuture<TokenStatus> findTokenStatus(ClientIdentity identity, String tokenId) {
    return findOutcome(identity, TokenRevocations.formatReference(tokenId))
        .thenApply(outcome -> new TokenStatus(outcome.isPresent(), Optional.empty()));
  }

  /**
   * Executes {@code operation} at a peer of this organization. Ignores its reference, and orders
   * nothing.
   */
  CompletableFuture<Simulation> simulate(Operation operation);

  /** Runs {@code query} at a peer of this organization. */
  CompletableFuture<QueryResult> evaluate(Query query);

  /**
   * Asks a peer of this organization for the status of a transaction. It is never {@code EXPIRED},
   * which needs a handle.
   *
   * @param expiryHeight from {@link Outcome.Unresolved}, or 0 if unknown; a transaction without a
   *     verdict is {@code PENDING} below that height, and otherwise {@code UNKNOWN}
   */
  default CompletableFuture<TransactionStatus> getStatus(Hash transactionId, long expiryHeight) {
    return getStatus(transactionId, expiryHeight, Query.DEFAULT_TIMEOUT);
  }

  /** Like {@link #getStatus(Hash, long)}, with {@code timeout} instead of a query's default. */
  CompletableFuture<TransactionStatus> getStatus(
      Hash transactionId, long expiryHeight, Duration timeout);

  /** Asks a peer of this organization for the status of a transaction that may have expired. */
  default CompletableFuture<TransactionStatus> getStatus(TransactionHandle handle) {
    return getStatus(handle, Query.DEFAULT_TIMEOUT);
  }

  /** Like {@link #getStatus(TransactionHandle)}, with {@code timeout} instead of the default. */
  CompletableFuture<TransactionStatus> getStatus(TransactionHandle handle, Duration timeout);

  /** Orders {@code update}, and completes with the height of its block. */
  CompletableFuture<Long> submitConfigurationUpdate(SignedConfigurationUpdate update);

  /** Returns the latest configuration verified so far: that of the genesis at first. */
  NetworkConfiguration getConfiguration();

  /** Fetches and verifies the updates that a peer of this organization has committed. */
  CompletableFuture<NetworkConfiguration> refreshConfiguration();

  int getOrganizationId();

  /** Returns the highest height that a peer of this organization has reported to this client. */
  long getHeight();

  /** Ends open operations as {@link Outcome.Refused} or {@link Outcome.Unresolved}. */
  @Override
  void close();
}

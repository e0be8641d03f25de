package org.wuhollow.peer.report;

import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.peer.endorse.Credential;
import org.wuhollow.peer.endorse.CredentialStore;
import org.wuhollow.peer.endorse.RequestFailure;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.CallerVersion;
import org.wuhollow.transport.ReaderCredential;

/**
 * The one place that decides who may call a peer, by {@link MethodPermissions}. A revoked identity
 * still has its organization's TLS key. Its open streams end at their next message.
 */
public final class AccessPolicy implements ServerInterceptor {
  private static final int CACHE_BYTES = 4 << 20;

  private static final Context.Key<Confinement> CONFINEMENT = Context.key("wuhollow-confinement");
  private final int organizationId;
  private final LedgerView ledger;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final CredentialStore credentials = new CredentialStore(new Budget(CACHE_BYTES));

  /**
   * {@code configurationSupplier} gives the configuration by which the transport identifies nodes.
   */
  public AccessPolicy(
      int organizationId, LedgerView ledger, Supplier<NetworkConfiguration> configurationSupplier) {
    this.configurationSupplier = configurationSupplier;
    this.organizationId = organizationId;
    this.ledger = ledger;
  }

  /**
   * Returns the confinement of the identity whose RPC handler runs on this thread, if it has one.
   */
  static Optional<Confinement> findCurrentConfinement() {
    return Optional.ofNullable(CONFINEMENT.get());
  }

  public BindableService restrictService(BindableService service) {
    return () -> ServerInterceptors.intercept(service, this);
  }

  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    CallerIdentity caller = CallerIdentity.getCurrent();
    String methodName = call.getMethodDescriptor().getFullMethodName();
    // A gateway's readiness check asks for the head, and must fail once it can serve nothing.
    if (!caller.isNode()
        && !caller.isRemovedNode()
        && methodName.equals(DeliveryServiceGrpc.getGetHeadMethod().getFullMethodName())) {
      Status status = checkVersion(CallerVersion.getCurrent());
      if (!status.isOk()) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
      }
    }
    CallerKind kind = classifyCertificate(caller);
    if (MethodPermissions.isPermitted(methodName, kind)) {
      return next.startCall(call, headers);
    }
    ReaderCredential reader = ReaderCredential.fromHeaders(headers);
    if (kind != CallerKind.OWN_CLIENT
        || reader == null
        || !MethodPermissions.isPermitted(methodName, CallerKind.UNCONFINED_IDENTITY)) {
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              "a peer does not serve "
                  + call.getMethodDescriptor().getBareMethodName()
                  + " to "
                  + kind.getDescription()),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    var readerCall = new ReaderCall<>(call, reader);
    if (!readerCall.checkAccess()) {
      return new ServerCall.Listener<>() {};
    }
    Confinement confinement =
        Objects.requireNonNull(readerCall.verified)
            .findCustomer()
            .map(customer -> new Confinement(organizationId, reader.identity(), customer))
            .orElse(null);
    if (confinement != null
        && !MethodPermissions.isPermitted(methodName, CallerKind.CONFINED_IDENTITY)) {
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              "identity "
                  + reader.identity()
                  + " is confined to customer "
                  + confinement.customer()
                  + ", so it cannot make this request"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new SimpleForwardingServerCallListener<>(
        confinement == null
            ? next.startCall(readerCall, headers)
            : Contexts.interceptCall(
                Context.current().withValue(CONFINEMENT, confinement), readerCall, headers, next)) {
      @Override
      public void onComplete() {
        // The service did not end a denied call, so it has to learn of the end as a cancellation.
        if (readerCall.isDenied) {
          super.onCancel();
        } else {
          super.onComplete();
        }
      }
    };
  }

  private CallerKind classifyCertificate(CallerIdentity caller) {
    boolean isOwn = caller.organizationId() == organizationId;
    if (caller.isRemovedNode()) {
      return CallerKind.REMOVED_NODE;
    } else if (!caller.isNode()) {
      return isOwn ? CallerKind.OWN_CLIENT : CallerKind.FOREIGN_CLIENT;
    } else if (configurationSupplier.get().findPeer(caller.nodeId()) == null) {
      return CallerKind.ORDERER;
    }
    return isOwn ? CallerKind.OWN_PEER : CallerKind.FOREIGN_PEER;
  }

  private Status checkVersion(CallerVersion clientVersion) {
    return clientVersion
        .findRefusal(ledger.getConfiguration())
        .map(Status.INVALID_ARGUMENT::withDescription)
        .orElse(Status.OK);
  }

  private final class ReaderCall<I, O> extends SimpleForwardingServerCall<I, O> {
    private final ReaderCredential reader;
    private final CallerVersion clientVersion = CallerVersion.getCurrent();
    private @Nullable Credential verified;
    private volatile boolean isDenied;

    ReaderCall(ServerCall<I, O> call, ReaderCredential reader) {
      super(call);
      this.reader = reader;
    }

    @Override
    public void sendMessage(O message) {
      if (checkAccess()) {
        super.sendMessage(message);
      }
    }

    @Override
    public void close(Status status, Metadata trailers) {
      if (!isDenied) {
        super.close(status, trailers);
      }
    }

    /** Ends the call, and returns false, unless the identity may read now. */
    boolean checkAccess() {
      Status status = isDenied ? Status.PERMISSION_DENIED : verifyReader();
      if (!status.isOk()) {
        boolean wasDenied = isDenied;
        isDenied = true;
        if (!wasDenied) {
          super.close(status, new Metadata());
        }
      }
      return status.isOk();
    }

    private Status verifyReader() {
      // A peer that is behind may not know of a revocation.
      if (!ledger.isReady()) {
        return Status.UNAVAILABLE.withDescription("the peer is catching up with the network");
      }
      if (!ledger.hasReadLease()) {
        return Status.UNAVAILABLE.withDescription(LedgerView.NO_READ_LEASE_MESSAGE);
      }
      try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
        Status versionStatus = checkVersion(clientVersion);
        if (!versionStatus.isOk()) {
          return versionStatus;
        }
        Credential current =
            credentials.loadCredential(snapshot, organizationId, reader.identity());
        if (!current.equals(verified)
            && !current.hasSigned(
                SignatureDomain.READER,
                snapshot.getConfiguration().getNetworkId(),
                reader.getPayload(),
                reader.signature())) {
          return Status.PERMISSION_DENIED.withDescription(
              "identity " + reader.identity() + " is enrolled with another key");
        }
        verified = current;
        return Status.OK;
      } catch (RequestFailure e) {
        return Status.PERMISSION_DENIED.withDescription(e.getMessage());
      }
    }
  }
}

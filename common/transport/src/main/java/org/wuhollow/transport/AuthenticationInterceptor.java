package org.wuhollow.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.RecoveryServiceGrpc;

/**
 * Gives handlers their {@link CallerIdentity}. A connection's certificate is verified once per
 * configuration, and a stream ends at its next message if its caller's identity has changed.
 */
final class AuthenticationInterceptor extends ServerTransportFilter implements ServerInterceptor {
  private static final Attributes.Key<Connection> CONNECTION = Attributes.Key.create("connection");
  private static final int MAX_DESCRIPTION_BYTES = 2_000;
  private static final Status NOT_A_MEMBER =
      Status.UNAUTHENTICATED.withDescription(
          "the connection's certificate has another identity, or none, in the current configuration");

  private static final Status NODE_REMOVED =
      Status.PERMISSION_DENIED.withDescription(
          "the certificate is that of a removed node; if a new node has its name, run 'wuhollow member renew'");

  /** With these, a removed node learns of its removal. */
  private static final Set<String> REMOVED_NODE_METHODS =
      Set.of(
          DeliveryServiceGrpc.getGetHeadMethod().getFullMethodName(),
          RecoveryServiceGrpc.getDescribeLedgerMethod().getFullMethodName(),
          InspectionServiceGrpc.getListConfigurationUpdatesMethod().getFullMethodName());

  private final CertificateVerifier verifier;
  private final ConnectionAcceptor acceptor;

  AuthenticationInterceptor(CertificateVerifier verifier, ConnectionAcceptor acceptor) {
    this.verifier = verifier;
    this.acceptor = acceptor;
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    // An exception from here closes the connection.
    return attributes.toBuilder().set(CONNECTION, new Connection(attributes)).build();
  }

  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    Connection connection = Objects.requireNonNull(call.getAttributes().get(CONNECTION));
    CallerIdentity caller = connection.getIdentity();
    if (caller == null) {
      call.close(NOT_A_MEMBER, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    if (caller.isRemovedNode()
        && !REMOVED_NODE_METHODS.contains(call.getMethodDescriptor().getFullMethodName())) {
      call.close(NODE_REMOVED, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Objects.requireNonNull(CallMeter.CONTEXT_KEY.get())
        .chargeCall(connection.accepted.getMemoryLease());
    call.setOnReadyThreshold(TransportLimits.READY_THRESHOLD_BYTES);
    Context context =
        Context.current()
            .withValues(
                CallerIdentity.CONTEXT_KEY,
                caller,
                CallerVersion.CONTEXT_KEY,
                CallerVersion.fromHeaders(headers),
                ReadBatcher.CONNECTION_KEY,
                connection.accepted);
    var checkedCall = new CheckedCall<>(call, connection, caller);
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, checkedCall, headers, next)) {
      @Override
      public void onMessage(I message) {
        if (checkedCall.checkCaller()) {
          super.onMessage(message);
        }
      }
    };
  }

  private record Verdict(long configurationNumber, @Nullable CallerIdentity identity) {}

  private final class Connection {
    private final SSLSession session;
    private final ServerConnection accepted;
    private volatile Verdict verdict = new Verdict(-1, null);

    Connection(Attributes attributes) {
      session = Objects.requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
      CallerIdentity caller = Objects.requireNonNullElse(getIdentity(), new CallerIdentity(0, 0));
      accepted =
          acceptor.admitCaller(
              attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
              attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
              caller);
    }

    @Nullable CallerIdentity getIdentity() {
      long configurationNumber = verifier.getConfiguration().getNumber();
      Verdict known = verdict;
      if (known.configurationNumber() != configurationNumber) {
        known = new Verdict(configurationNumber, verifySession());
        verdict = known;
      }
      return known.identity();
    }

    private @Nullable CallerIdentity verifySession() {
      try {
        return verifier.verifyCertificate(session.getPeerCertificates());
      } catch (CertificateException | SSLPeerUnverifiedException e) {
        return null;
      }
    }
  }

  /** Synchronized, since a received message can end the call while another thread sends. */
  private static final class CheckedCall<I, O> extends SimpleForwardingServerCall<I, O> {
    private final Connection connection;
    private final CallerIdentity caller;
    private volatile boolean isRevoked;
    private boolean isClosed;

    CheckedCall(ServerCall<I, O> call, Connection connection, CallerIdentity caller) {
      super(call);
      this.connection = connection;
      this.caller = caller;
    }

    /** Returns false, and ends the call, once the caller's identity has changed. */
    boolean checkCaller() {
      if (!isRevoked && !caller.equals(connection.getIdentity())) {
        revokeCall();
      }
      return !isRevoked;
    }

    private synchronized void revokeCall() {
      if (!isClosed) {
        close(NOT_A_MEMBER, new Metadata());
      }
      isRevoked = true;
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!isRevoked) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(O message) {
      if (checkCaller()) {
        super.sendMessage(message);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!isRevoked) {
        isClosed = true;
        super.close(shortenDescription(status), trailers);
      }
    }

    /** A client discards trailers of over 8 KiB, and percent-encoding can triple a text's bytes. */
    private static Status shortenDescription(Status status) {
      String text = status.getDescription();
      if (text == null || text.getBytes(UTF_8).length <= MAX_DESCRIPTION_BYTES) {
        return status;
      }
      // Each half has at most four bytes per code point.
      int codePointCount = MAX_DESCRIPTION_BYTES / 8;
      return status.withDescription(
          text.substring(0, text.offsetByCodePoints(0, codePointCount))
              + "..."
              + text.substring(text.offsetByCodePoints(text.length(), -codePointCount)));
    }
  }
}

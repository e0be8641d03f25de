package org.wuhollow.transport;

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
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Gives handlers their {@link CallerIdentity}. A connection's certificate is verified once per
 * configuration, and a stream ends at its next message if its caller's identity has changed.
 */
final class AuthenticationInterceptor extends ServerTransportFilter implements ServerInterceptor {
  private static final Attributes.Key<Connection> CONNECTION = Attributes.Key.create("connection");
  private static final Status NOT_A_MEMBER =
      Status.UNAUTHENTICATED.withDescription(
          "the connection's certificate has another identity, or none, in the current configuration");

  private record QuotaKey(int organizationId, boolean isNode) {}

  private final CertificateVerifier verifier;
  private final Map<QuotaKey, CallerQuota> quotas = new ConcurrentHashMap<>();
  private final RequestMemory memory = new RequestMemory(TransportLimits.SHARED_PARTIAL_BYTES);

  AuthenticationInterceptor(CertificateVerifier verifier) {
    this.verifier = verifier;
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    SSLSession session = Objects.requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    Connection connection = new Connection(session);
    // An exception from here closes the connection.
    connection.quota.addConnection();
    return attributes.toBuilder().set(CONNECTION, connection).build();
  }

  @Override
  public void transportTerminated(@Nullable Attributes attributes) {
    Connection connection = attributes == null ? null : attributes.get(CONNECTION);
    if (connection != null) {
      connection.quota.removeConnection();
    }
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
    Status quotaStatus =
        Objects.requireNonNull(CallerQuota.CallTracer.CONTEXT_KEY.get())
            .chargeCall(connection.quota);
    if (!quotaStatus.isOk()) {
      call.close(quotaStatus, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    call.setOnReadyThreshold(TransportLimits.READY_THRESHOLD_BYTES);
    Context context = Context.current().withValue(CallerIdentity.CONTEXT_KEY, caller);
    var checkedCall = new CheckedCall<>(call, connection, caller);
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, checkedCall, headers, next)) {
      @Override
      public void onMessage(I message) {
        if (!caller.equals(connection.getIdentity())) {
          // Unlike close, an exception ends the stream safely while another thread sends.
          throw NOT_A_MEMBER.asRuntimeException();
        }
        super.onMessage(message);
      }
    };
  }

  private record Verdict(long configurationNumber, @Nullable CallerIdentity identity) {}

  private final class Connection {
    private final SSLSession session;
    private final CallerQuota quota;
    private volatile Verdict verdict = new Verdict(-1, null);

    Connection(SSLSession session) {
      this.session = session;
      CallerIdentity caller = Objects.requireNonNullElse(getIdentity(), new CallerIdentity(0, 0));
      quota =
          quotas.computeIfAbsent(
              new QuotaKey(caller.organizationId(), caller.isNode()), _ -> new CallerQuota(memory));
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
        return verifier.verifyCertificate((X509Certificate) session.getPeerCertificates()[0]);
      } catch (CertificateException | SSLPeerUnverifiedException e) {
        return null;
      }
    }
  }

  private static final class CheckedCall<I, O> extends SimpleForwardingServerCall<I, O> {
    private final Connection connection;
    private final CallerIdentity caller;
    private volatile boolean isRevoked;

    CheckedCall(ServerCall<I, O> call, Connection connection, CallerIdentity caller) {
      super(call);
      this.connection = connection;
      this.caller = caller;
    }

    @Override
    public void sendMessage(O message) {
      if (isRevoked) {
        return;
      }
      if (caller.equals(connection.getIdentity())) {
        super.sendMessage(message);
      } else {
        isRevoked = true;
        super.close(NOT_A_MEMBER, new Metadata());
      }
    }

    @Override
    public void close(Status status, Metadata trailers) {
      if (!isRevoked) {
        super.close(status, trailers);
      }
    }
  }
}

package org.wuhollow.contract.host;

import java.lang.reflect.Proxy;
import java.util.List;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.ContractCalls;

/** An interface that the peer implements for a running call. {@code kind} starts a request. */
record PeerService<T>(MessageKind kind, Class<T> type, List<RemoteMethod> methods) {
  static final PeerService<ReportSource> REPORT_SOURCE =
      new PeerService<>(MessageKind.REPORT_SOURCE, ReportSource.class);
  static final PeerService<ContractCalls> CONTRACT_CALLS =
      new PeerService<>(MessageKind.CONTRACT_CALL, ContractCalls.class);

  private PeerService(MessageKind kind, Class<T> type) {
    this(kind, type, RemoteMethod.listMethods(type));
  }

  /** Returns the child's view of the service. */
  T createProxy(CallChannel channel) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                channel.callMethod(kind, RemoteMethod.findMethod(methods, method), arguments)));
  }
}

package org.wuhollow.transport;

import com.google.protobuf.Empty;
import io.grpc.BindableService;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.protobuf.ProtoUtils;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The methods of a server, which can be replaced while it listens. Thread-safe. */
final class ServiceRegistry extends HandlerRegistry {
  private static final MethodDescriptor.Marshaller<Empty> EMPTY =
      ProtoUtils.marshaller(Empty.getDefaultInstance());

  private record Methods(Map<String, ServerMethodDefinition<?, ?>> byName, boolean isComplete) {}

  private volatile Methods methods = new Methods(Map.of(), false);

  /**
   * Unless {@code isComplete}, every other method is {@code UNAVAILABLE}. A caller would take
   * {@code UNIMPLEMENTED} for an older release.
   */
  void setServices(List<? extends BindableService> services, boolean isComplete) {
    Map<String, ServerMethodDefinition<?, ?>> byName = new HashMap<>();
    for (BindableService service : services) {
      for (ServerMethodDefinition<?, ?> method : service.bindService().getMethods()) {
        byName.put(method.getMethodDescriptor().getFullMethodName(), boundRequests(method));
      }
    }
    methods = new Methods(byName, isComplete);
  }

  @Override
  public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
      String methodName, @Nullable String authority) {
    Methods current = methods;
    ServerMethodDefinition<?, ?> method = current.byName().get(methodName);
    return method != null || current.isComplete() ? method : createUnavailableMethod(methodName);
  }

  private static ServerMethodDefinition<Empty, Empty> createUnavailableMethod(String methodName) {
    return ServerMethodDefinition.create(
        MethodDescriptor.newBuilder(EMPTY, EMPTY)
            .setType(MethodDescriptor.MethodType.UNKNOWN)
            .setFullMethodName(methodName)
            .build(),
        (call, headers) -> {
          call.close(RpcServer.STARTING, new Metadata());
          return new ServerCall.Listener<>() {};
        });
  }

  private static <I, O> ServerMethodDefinition<I, O> boundRequests(
      ServerMethodDefinition<I, O> method) {
    MethodDescriptor<I, O> descriptor = method.getMethodDescriptor();
    return ServerMethodDefinition.create(
        descriptor.toBuilder(
                BoundedMarshaller.wrap(descriptor.getRequestMarshaller()),
                descriptor.getResponseMarshaller())
            .build(),
        method.getServerCallHandler());
  }
}

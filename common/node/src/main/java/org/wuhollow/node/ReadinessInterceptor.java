package org.wuhollow.node;

import io.grpc.BindableService;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadResponse;

/**
 * Adds a node's readiness and configuration number to its answers to {@code GetHead}, so that they
 * agree with its status.
 */
record ReadinessInterceptor(
    BooleanSupplier isServing, BooleanSupplier isWarmingUp, LongSupplier configurationNumber)
    implements ServerInterceptor {
  BindableService interceptService(BindableService service) {
    return () -> ServerInterceptors.intercept(service, this);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String methodName = call.getMethodDescriptor().getFullMethodName();
    if (!methodName.equals(DeliveryServiceGrpc.getGetHeadMethod().getFullMethodName())) {
      return next.startCall(call, headers);
    }
    return next.startCall(
        new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // R is HeadResponse for this method.
          public void sendMessage(R message) {
            HeadResponse.Builder head = ((HeadResponse) message).toBuilder();
            head.setIsRecovering(!isServing.getAsBoolean());
            head.setIsWarmingUp(isWarmingUp.getAsBoolean());
            head.setKnownConfigurationNumber(configurationNumber.getAsLong());
            super.sendMessage((R) head.build());
          }
        },
        headers);
  }
}

package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Proposal;

/**
 * Shows a peer which identity of its own organization reads blocks, reports or proofs. It is a
 * bearer token, so a client sends it to those peers only. It ends with the identity's key.
 */
public record ReaderCredential(String identity, ByteString signature) {
  private static final Metadata.Key<String> IDENTITY =
      Metadata.Key.of("wuhollow-identity", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<byte[]> SIGNATURE =
      Metadata.Key.of("wuhollow-signature-bin", Metadata.BINARY_BYTE_MARSHALLER);

  public static ReaderCredential sign(Hash networkId, String identity, SigningKey key) {
    return new ReaderCredential(
        identity, key.sign(SignatureDomain.READER, networkId, ByteString.copyFromUtf8(identity)));
  }

  /** Returns null unless {@code headers} have a well-formed credential. */
  public static @Nullable ReaderCredential fromHeaders(Metadata headers) {
    String identity = headers.get(IDENTITY);
    byte[] signature = headers.get(SIGNATURE);
    return identity == null || signature == null || !Proposal.isIdentityName(identity)
        ? null
        : new ReaderCredential(identity, ByteString.copyFrom(signature));
  }

  /** Returns what {@code signature} signs. */
  public ByteString getPayload() {
    return ByteString.copyFromUtf8(identity);
  }

  /** Returns a view of {@code channel} whose calls carry this credential. */
  public Channel attachTo(Channel channel) {
    var headers = new Metadata();
    headers.put(IDENTITY, identity);
    headers.put(SIGNATURE, signature.toByteArray());
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  @Override
  public String toString() {
    return identity;
  }
}

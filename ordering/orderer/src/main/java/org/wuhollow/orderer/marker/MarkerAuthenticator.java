package org.wuhollow.orderer.marker;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.runtime.OrdererSigner;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/** Tells the markers that this orderer wrote, in any process, from those that a holder invents. */
final class MarkerAuthenticator {
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  MarkerAuthenticator(OrdererSigner signer) {
    // Signatures are deterministic, and this one never leaves the process.
    byte[] key = signer.sign(SignatureDomain.MARKER_KEY, ByteString.EMPTY).toByteArray();
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot initialize " + ALGORITHM, e);
    }
  }

  OptionalMarker addTags(OptionalMarker request) {
    return request.hasMarker()
        ? request.toBuilder()
            .setMarker(addTag(request.getMarker()))
            .setInitialMarker(addTag(request.getInitialMarker()))
            .build()
        : request;
  }

  boolean isAuthentic(VoteMarker marker) {
    return marker.getAuthenticationTag() == computeTag(marker);
  }

  private VoteMarker addTag(VoteMarker marker) {
    return marker.toBuilder().setAuthenticationTag(computeTag(marker)).build();
  }

  private long computeTag(VoteMarker marker) {
    ByteBuffer input =
        ByteBuffer.allocate(4 * Long.BYTES)
            .putLong(marker.getEpoch())
            .putLong(marker.getView())
            .putLong(marker.getPositionView())
            .putLong(marker.getPositionSequence());
    return ByteBuffer.wrap(mac.doFinal(input.array())).getLong();
  }
}

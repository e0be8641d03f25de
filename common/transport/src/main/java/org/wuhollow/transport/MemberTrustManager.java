package org.wuhollow.transport;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.wuhollow.protocol.SignedHeader;

/**
 * Accepts any member as a client, and one node as the server. The node's name replaces the host
 * name check, so a node can move without a new certificate.
 */
final class MemberTrustManager extends X509ExtendedTrustManager {
  private final CertificateVerifier verifier;
  private final int expectedServerId;
  private final Supplier<Consumer<List<SignedHeader>>> headerListener;

  /** An {@code expectedServerId} of 0 accepts no server. */
  MemberTrustManager(
      CertificateVerifier verifier,
      int expectedServerId,
      Supplier<Consumer<List<SignedHeader>>> headerListener) {
    this.headerListener = headerListener;
    this.verifier = verifier;
    this.expectedServerId = expectedServerId;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    try {
      verifier.verifyCertificate(chain);
    } catch (CertificateException refusal) {
      List<SignedHeader> headers = HeaderCertificate.readHeaders(chain[0]);
      if (!headers.isEmpty()) {
        headerListener.get().accept(headers);
      }
      throw refusal;
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    CallerIdentity server = verifier.verifyCertificate(chain);
    if (!server.isNode() || server.nodeId() != expectedServerId) {
      throw new CertificateException(
          String.format(
              Locale.ROOT,
              "expected node %d, but the server's certificate is for %s",
              expectedServerId,
              chain[0].getSubjectX500Principal()));
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  /**
   * Returns no issuers, so that a non-member does not learn the members' names from a handshake.
   */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}

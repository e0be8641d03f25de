package org.wuhollow.transport;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.wuhollow.protocol.SignedHeader;

/**
 * A self-signed client certificate that carries block headers. The server refuses it like that of
 * any non-member, but can verify the headers' own signatures. A member that the server's
 * configuration lacks can thus prove that the server is behind, without being able to connect.
 */
public final class HeaderCertificate {
  public static final int MAX_HEADER_COUNT = 16;

  /** The JDK's limit for a handshake message is 32 KiB. */
  private static final int MAX_HEADER_BYTES = 24 << 10;

  /** A UUID under the arc 2.25, which needs no registration. */
  private static final String EXTENSION_OID = "2.25.204519403867250984170613375486529170461";

  private static final int TIMEOUT_MS = 10_000;

  private HeaderCertificate() {}

  /**
   * Returns whether a call failed because TLS refused a certificate. A server that is merely slow
   * must get no further handshakes.
   */
  public static boolean isRefusal(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof SSLException && !(cause instanceof SslHandshakeTimeoutException));
  }

  /** Blocks until the server has refused the certificate, which holds a prefix of the headers. */
  static void presentHeaders(
      HostAndPort address, TrustManager trustManager, List<SignedHeader> headers, Instant now)
      throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()),
          Math.toIntExact(TransportLimits.CONNECT_TIMEOUT.toMillis()));
      socket.setSoTimeout(TIMEOUT_MS);
      try (var tls =
          (SSLSocket)
              createContext(issueCredential(headers, now), trustManager)
                  .getSocketFactory()
                  .createSocket(socket, address.getHost(), address.getPort(), true)) {
        tls.setEnabledProtocols(new String[] {"TLSv1.3"});
        tls.startHandshake();
        waitForRefusal(tls);
      }
    }
  }

  /** Under TLS 1.3 the server reads the certificate after the client's handshake has ended. */
  private static void waitForRefusal(SSLSocket tls) {
    try {
      var unused = tls.getInputStream().read();
    } catch (IOException refusal) {
      // The expected end of the connection.
    }
  }

  private static TlsCredential issueCredential(List<SignedHeader> headers, Instant now)
      throws IOException {
    var value = new ByteArrayOutputStream();
    for (SignedHeader header : headers) {
      if (value.size() + header.getSerializedSize() <= MAX_HEADER_BYTES) {
        header.writeDelimitedTo(value);
      }
    }
    return CertificateAuthority.issueSelfSignedCredential(
        new Extension(new ASN1ObjectIdentifier(EXTENSION_OID), false, value.toByteArray()), now);
  }

  private static SSLContext createContext(TlsCredential credential, TrustManager trustManager)
      throws IOException {
    try {
      char[] password = {};
      KeyStore keys = KeyStore.getInstance("JKS");
      keys.load(null, null);
      keys.setKeyEntry("headers", credential.privateKey(), password, credential.getChain());
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keys, password);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), new TrustManager[] {trustManager}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot initialize TLS", e);
    }
  }

  /** Returns the unverified headers of {@code certificate}, or none if they are malformed. */
  static List<SignedHeader> readHeaders(X509Certificate certificate) {
    byte[] extension = certificate.getExtensionValue(EXTENSION_OID);
    if (extension == null || extension.length > 2 * MAX_HEADER_BYTES) {
      return List.of();
    }
    var input = new ByteArrayInputStream(ASN1OctetString.getInstance(extension).getOctets());
    List<SignedHeader> headers = new ArrayList<>();
    try {
      while (input.available() > 0 && headers.size() < MAX_HEADER_COUNT) {
        headers.add(SignedHeader.parseDelimitedFrom(input));
      }
    } catch (IOException e) {
      return List.of();
    }
    return headers;
  }
}

package org.wuhollow.transport;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.io.pem.PemObject;

/**
 * An ECDSA key and its certificate. They share one file, so that a renewal is atomic.
 *
 * @param crossCertificates of each root by its predecessor, newest first, for verifiers that have
 *     missed rotations
 */
public record TlsCredential(
    PrivateKey privateKey, X509Certificate certificate, List<X509Certificate> crossCertificates) {
  static final int MAX_CROSS_CERTIFICATES = 6;

  public static TlsCredential read(Path file) throws IOException {
    List<byte[]> sections = PemFiles.readSections(file, PemFiles.PRIVATE_KEY, PemFiles.CERTIFICATE);
    try {
      List<X509Certificate> crossCertificates = new ArrayList<>();
      for (byte[] section : sections.subList(2, sections.size())) {
        crossCertificates.add(parseCertificate(section));
      }
      return new TlsCredential(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(sections.get(0))),
          parseCertificate(sections.get(1)),
          List.copyOf(crossCertificates));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " holds no valid EC key and certificate: " + e.getMessage(), e);
    }
  }

  /** Creates or replaces {@code file}, with mode 0600. */
  public void write(Path file) throws IOException {
    PemFiles.writeSections(
        file,
        true,
        Stream.concat(
                Stream.of(new PemObject(PemFiles.PRIVATE_KEY, privateKey.getEncoded())),
                Stream.of(getChain())
                    .map(link -> new PemObject(PemFiles.CERTIFICATE, encodeCertificate(link))))
            .toArray(PemObject[]::new));
  }

  X509Certificate[] getChain() {
    return Stream.concat(Stream.of(certificate), crossCertificates.stream())
        .toArray(X509Certificate[]::new);
  }

  public String getOrganizationName() {
    return CertificateSubject.parse(certificate).organizationName();
  }

  public String getCommonName() {
    return CertificateSubject.parse(certificate).commonName();
  }

  /** Returns whether the subject has a UID, which releases up to 0.2.0 did not set. */
  public boolean hasSigningKey() {
    return !CertificateSubject.parse(certificate).signingKey().isEmpty();
  }

  /**
   * Returns the hash that revokes a certificate. Anyone can change an ECDSA signature, so it covers
   * only the key.
   */
  public static ByteString computeKeyHash(X509Certificate certificate) {
    return ByteString.copyFrom(
        Hashing.sha256().hashBytes(certificate.getPublicKey().getEncoded()).asBytes());
  }

  /** Returns the certificate in DER. */
  public byte[] encodeCertificate() {
    return encodeCertificate(certificate);
  }

  private static byte[] encodeCertificate(X509Certificate certificate) {
    try {
      return certificate.getEncoded();
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("a parsed certificate cannot be encoded", e);
    }
  }

  static X509Certificate parseCertificate(byte[] der) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  @Override
  public String toString() {
    return "TlsCredential[" + certificate.getSubjectX500Principal() + "]";
  }
}

package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** An organization's TLS root, which issues ECDSA P-256 certificates to its nodes and clients. */
public record CertificateAuthority(TlsCredential root) {
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(730);

  private static final Duration ROOT_VALIDITY = Duration.ofDays(20 * 365);

  /** Certificates are backdated so that a member with a slow clock accepts a new one. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  public static CertificateAuthority generate(String organizationName, Instant now) {
    var subject =
        new CertificateSubject(
            organizationName, CertificateSubject.AUTHORITY_UNIT, organizationName, "");
    return new CertificateAuthority(issueCredential(null, subject, now, ROOT_VALIDITY));
  }

  /** The certificate speaks only for a node with both {@code nodeName} and {@code signingKey}. */
  public TlsCredential issueNodeCredential(
      String nodeName, ByteString signingKey, Instant now, Duration validity) {
    return issueCredential(
        root,
        createSubject(
            CertificateSubject.NODE_UNIT, nodeName, CertificateSubject.formatKey(signingKey)),
        now,
        validity);
  }

  /** Issues a new key and certificate with the subject of {@code credential}. */
  public TlsCredential renewCredential(TlsCredential credential, Instant now, Duration validity) {
    return issueCredential(root, CertificateSubject.parse(credential.certificate()), now, validity);
  }

  public TlsCredential issueClientCredential(Instant now, Duration validity) {
    return issueCredential(
        root, createSubject(CertificateSubject.CLIENT_UNIT, "client", ""), now, validity);
  }

  private CertificateSubject createSubject(String unit, String commonName, String signingKey) {
    return new CertificateSubject(root.getOrganizationName(), unit, commonName, signingKey);
  }

  /** Issues a self-signed root if {@code issuer} is null. */
  private static TlsCredential issueCredential(
      @Nullable TlsCredential issuer, CertificateSubject subject, Instant now, Duration validity) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      KeyPair keyPair = generator.generateKeyPair();
      X500Name issuerName =
          issuer == null
              ? subject.toX500Name()
              : X500Name.getInstance(issuer.certificate().getSubjectX500Principal().getEncoded());
      var builder =
          new JcaX509v3CertificateBuilder(
              issuerName,
              new BigInteger(128, RANDOM),
              Date.from(now.minus(BACKDATING)),
              Date.from(now.plus(validity)),
              subject.toX500Name(),
              keyPair.getPublic());
      builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null));
      int usage = issuer == null ? KeyUsage.keyCertSign : KeyUsage.digitalSignature;
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(usage));
      var signer =
          new JcaContentSignerBuilder("SHA256withECDSA")
              .build(issuer == null ? keyPair.getPrivate() : issuer.privateKey());
      return new TlsCredential(
          keyPair.getPrivate(), TlsCredential.parseCertificate(builder.build(signer).getEncoded()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + subject, e);
    }
  }
}

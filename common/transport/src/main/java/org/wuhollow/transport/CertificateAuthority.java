package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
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

  /**
   * Generates the next root, whose certificates are also valid under this one and its predecessors.
   */
  public CertificateAuthority generateSuccessor(Instant now) {
    TlsCredential next = generate(root.getOrganizationName(), now).root();
    X509Certificate crossCertificate =
        signCertificate(
            getSubjectName(root),
            root.privateKey(),
            CertificateSubject.parse(next.certificate()),
            next.certificate().getPublicKey(),
            now,
            ROOT_VALIDITY);
    return new CertificateAuthority(
        new TlsCredential(
            next.privateKey(),
            next.certificate(),
            Stream.concat(Stream.of(crossCertificate), root.crossCertificates().stream())
                .limit(TlsCredential.MAX_CROSS_CERTIFICATES)
                .toList()));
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
    CertificateSubject subject = CertificateSubject.parse(credential.certificate());
    if (subject.unit().equals(CertificateSubject.AUTHORITY_UNIT)) {
      throw new IllegalArgumentException("the credential to renew is a TLS root");
    }
    return issueCredential(root, subject, now, validity);
  }

  public TlsCredential issueClientCredential(Instant now, Duration validity) {
    return issueCredential(
        root, createSubject(CertificateSubject.CLIENT_UNIT, "client", ""), now, validity);
  }

  private CertificateSubject createSubject(String unit, String commonName, String signingKey) {
    return new CertificateSubject(root.getOrganizationName(), unit, commonName, signingKey);
  }

  /** Issues a credential of no organization. */
  static TlsCredential issueSelfSignedCredential(Extension extension, Instant now) {
    var subject = new CertificateSubject("-", CertificateSubject.CLIENT_UNIT, "client", "");
    return issueCredential(null, subject, now, BACKDATING, extension);
  }

  /** Issues a self-signed certificate if {@code issuer} is null. */
  private static TlsCredential issueCredential(
      @Nullable TlsCredential issuer,
      CertificateSubject subject,
      Instant now,
      Duration validity,
      Extension... extensions) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      KeyPair keyPair = generator.generateKeyPair();
      X509Certificate certificate =
          issuer == null
              ? signCertificate(
                  subject.toX500Name(),
                  keyPair.getPrivate(),
                  subject,
                  keyPair.getPublic(),
                  now,
                  validity,
                  extensions)
              : signCertificate(
                  getSubjectName(issuer),
                  issuer.privateKey(),
                  subject,
                  keyPair.getPublic(),
                  now,
                  validity,
                  extensions);
      return new TlsCredential(
          keyPair.getPrivate(),
          certificate,
          issuer == null ? List.of() : issuer.crossCertificates());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot generate a key for " + subject, e);
    }
  }

  private static X500Name getSubjectName(TlsCredential credential) {
    return X500Name.getInstance(credential.certificate().getSubjectX500Principal().getEncoded());
  }

  private static X509Certificate signCertificate(
      X500Name issuerName,
      PrivateKey issuerKey,
      CertificateSubject subject,
      PublicKey publicKey,
      Instant now,
      Duration validity,
      Extension... extensions) {
    boolean isAuthority = subject.unit().equals(CertificateSubject.AUTHORITY_UNIT);
    var builder =
        new JcaX509v3CertificateBuilder(
            issuerName,
            new BigInteger(128, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(validity)),
            subject.toX500Name(),
            publicKey);
    try {
      builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority));
      int usage = isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature;
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(usage));
      for (Extension extension : extensions) {
        builder.addExtension(extension);
      }
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey);
      return TlsCredential.parseCertificate(builder.build(signer).getEncoded());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + subject, e);
    }
  }
}

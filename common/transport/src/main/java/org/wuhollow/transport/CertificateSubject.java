package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1String;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;

/**
 * What a certificate claims: {@code O=organizationName, OU=unit, CN=commonName, UID=signingKey}.
 *
 * @param signingKey the node's public key in hexadecimal. It is empty for other units, and in
 *     certificates of releases up to 0.2.0.
 */
record CertificateSubject(
    String organizationName, String unit, String commonName, String signingKey) {
  static final String AUTHORITY_UNIT = "authority";
  static final String NODE_UNIT = "node";
  static final String CLIENT_UNIT = "client";

  /**
   * Reads the subject. An attribute that is absent, repeated or malformed becomes the empty string.
   */
  static CertificateSubject parse(X509Certificate certificate) {
    try {
      return parseName(X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded()));
    } catch (IllegalArgumentException | IllegalStateException e) {
      // The JDK accepts names that BouncyCastle refuses, such as those with invalid UTF-8.
      return new CertificateSubject("", "", "", "");
    }
  }

  private static CertificateSubject parseName(X500Name name) {
    return new CertificateSubject(
        getAttribute(name, BCStyle.O),
        getAttribute(name, BCStyle.OU),
        getAttribute(name, BCStyle.CN),
        getAttribute(name, BCStyle.UID));
  }

  static String formatKey(ByteString signingKey) {
    return HexFormat.of().formatHex(signingKey.toByteArray());
  }

  X500Name toX500Name() {
    X500NameBuilder name =
        new X500NameBuilder()
            .addRDN(BCStyle.O, organizationName)
            .addRDN(BCStyle.OU, unit)
            .addRDN(BCStyle.CN, commonName);
    return (signingKey.isEmpty() ? name : name.addRDN(BCStyle.UID, signingKey)).build();
  }

  private static String getAttribute(X500Name name, ASN1ObjectIdentifier type) {
    RDN[] values = name.getRDNs(type);
    return values.length == 1 && values[0].getFirst().getValue() instanceof ASN1String text
        ? text.getString()
        : "";
  }
}

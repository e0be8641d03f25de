package org.wuhollow.transport;

import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1String;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;

/** What a certificate claims: {@code O=organizationName, OU=unit, CN=commonName}. */
record CertificateSubject(String organizationName, String unit, String commonName) {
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
      return new CertificateSubject("", "", "");
    }
  }

  private static CertificateSubject parseName(X500Name name) {
    return new CertificateSubject(
        getAttribute(name, BCStyle.O),
        getAttribute(name, BCStyle.OU),
        getAttribute(name, BCStyle.CN));
  }

  X500Name toX500Name() {
    return new X500NameBuilder()
        .addRDN(BCStyle.O, organizationName)
        .addRDN(BCStyle.OU, unit)
        .addRDN(BCStyle.CN, commonName)
        .build();
  }

  private static String getAttribute(X500Name name, ASN1ObjectIdentifier type) {
    RDN[] values = name.getRDNs(type);
    return values.length == 1 && values[0].getFirst().getValue() instanceof ASN1String text
        ? text.getString()
        : "";
  }
}

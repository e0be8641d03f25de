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

  /** Reads the subject. An attribute that is absent or repeated becomes the empty string. */
  static CertificateSubject parse(X509Certificate certificate) {
    X500Name name = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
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

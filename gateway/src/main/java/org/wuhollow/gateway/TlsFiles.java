package org.wuhollow.gateway;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** A certificate chain and its unencrypted PKCS #8 key, both in PEM. */
public record TlsFiles(Path certificateFile, Path keyFile) {
  SslContextFactory.Server createContextFactory() throws IOException {
    try {
      Certificate[] chain = readChain();
      PrivateKey key = readKey(chain[0].getPublicKey().getAlgorithm());
      checkKeyPair(key, chain[0]);
      KeyStore keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(null, null);
      keyStore.setKeyEntry("gateway", key, new char[0], chain);
      SslContextFactory.Server factory = new SslContextFactory.Server();
      factory.setKeyStore(keyStore);
      factory.setKeyStorePassword("");
      return factory;
    } catch (GeneralSecurityException | DecoderException e) {
      throw new IOException(
          "%s and %s are not a PEM certificate chain and its key: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  private Certificate[] readChain() throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(input)
              .toArray(Certificate[]::new);
      if (chain.length == 0) {
        throw new GeneralSecurityException("there is no certificate");
      }
      return chain;
    }
  }

  private PrivateKey readKey(String algorithm) throws IOException, GeneralSecurityException {
    try (PEMParser parser =
        new PEMParser(Files.newBufferedReader(keyFile, StandardCharsets.ISO_8859_1))) {
      if (parser.readObject() instanceof PrivateKeyInfo key) {
        return KeyFactory.getInstance(algorithm)
            .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
      }
    }
    throw new GeneralSecurityException(
        "the key is not unencrypted PKCS #8; convert it with 'openssl pkcs8 -topk8 -nocrypt'");
  }

  /** With another certificate's key, the server would start and then fail every handshake. */
  private static void checkKeyPair(PrivateKey key, Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    signature.update(certificate.getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    signature.update(certificate.getEncoded());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the key belongs to another certificate");
    }
  }
}

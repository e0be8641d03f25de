package org.wuhollow.gateway;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;
import org.wuhollow.gateway.server.HttpServer;

/** A certificate chain and its unencrypted PKCS #8 key, both in PEM. */
public record TlsFiles(Path certificateFile, Path keyFile) {
  SslContext createContext() throws IOException {
    try {
      X509Certificate[] chain = readChain();
      PrivateKey key = readKey(chain[0].getPublicKey().getAlgorithm());
      checkKeyPair(key, chain[0]);
      return HttpServer.createTlsContext(key, List.of(chain));
    } catch (GeneralSecurityException | DecoderException e) {
      throw new IOException(
          "%s and %s are not a PEM certificate chain and its key: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  private X509Certificate[] readChain() throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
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

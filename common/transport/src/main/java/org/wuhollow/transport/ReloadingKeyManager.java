package org.wuhollow.transport;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the credential file at every handshake, so that a renewal needs no restart. */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingKeyManager.class);

  private final Path file;
  private byte[] parsedContent = {};
  private TlsCredential current;

  /** Serves a handshake that chose its alias just before a reload. */
  private TlsCredential previous;

  ReloadingKeyManager(Path file) throws IOException {
    this.file = file;
    this.current = TlsCredential.read(file);
    this.previous = current;
  }

  synchronized TlsCredential reloadCredential() {
    try {
      byte[] content = Files.readAllBytes(file);
      if (Arrays.equals(content, parsedContent)) {
        return current;
      }
      TlsCredential loaded = TlsCredential.read(file);
      parsedContent = content;
      if (!loaded.certificate().equals(current.certificate())) {
        previous = current;
        current = loaded;
        LOG.info("Loaded a new TLS certificate from {}", file);
      }
    } catch (IOException e) {
      LOG.warn("Keeping the previous TLS certificate: {}", e.toString());
    }
    return current;
  }

  private static String getAlias(TlsCredential credential) {
    return credential.certificate().getSerialNumber().toString();
  }

  private synchronized TlsCredential getCredential(String alias) {
    return alias.equals(getAlias(current)) ? current : previous;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return getCredential(alias).getChain();
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return getCredential(alias).privateKey();
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return getAlias(reloadCredential());
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return getAlias(reloadCredential());
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return getAlias(reloadCredential());
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return getAlias(reloadCredential());
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {getAlias(reloadCredential())};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {getAlias(reloadCredential())};
  }
}

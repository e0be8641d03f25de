package org.wuhollow.transport;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/** Maps a certificate to a member of the current configuration. */
final class CertificateVerifier {
  private static final int MAX_CACHED_COUNT = 4_096;

  private record Acceptance(Hash configurationHash, Instant expiry, CallerIdentity identity) {}

  private record NodeHistory(
      Hash configurationHash, Map<String, List<NodeDefinition>> definitionsByName) {}

  /** All clients of an organization present one certificate, twice for each connection. */
  private final Map<HashCode, Acceptance> acceptances = new ConcurrentHashMap<>();

  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final Clock clock;
  private volatile @Nullable NodeHistory nodeHistory;

  CertificateVerifier(Supplier<NetworkConfiguration> configurationSupplier, Clock clock) {
    this.configurationSupplier = configurationSupplier;
    this.clock = clock;
  }

  NetworkConfiguration getConfiguration() {
    return configurationSupplier.get();
  }

  /**
   * Verifies the first of {@code chain} against the roots of the organization that it names. No
   * other roots count, so an organization that lists a rival's root gains none of the rival's
   * callers.
   */
  CallerIdentity verifyCertificate(Certificate... chain) throws CertificateException {
    var certificate = (X509Certificate) chain[0];
    NetworkConfiguration configuration = getConfiguration();
    // Its issuer chooses the size of a certificate.
    HashCode digest = Hashing.sha256().hashBytes(certificate.getEncoded());
    Acceptance known = acceptances.get(digest);
    if (known != null
        && known.configurationHash().equals(configuration.getHash())
        && clock.instant().isBefore(known.expiry())) {
      return known.identity();
    }
    CallerIdentity identity = identifyMember(List.of(chain), configuration);
    if (acceptances.size() >= MAX_CACHED_COUNT) {
      acceptances.clear();
    }
    acceptances.put(
        digest,
        new Acceptance(configuration.getHash(), certificate.getNotAfter().toInstant(), identity));
    return identity;
  }

  private CallerIdentity identifyMember(List<Certificate> chain, NetworkConfiguration configuration)
      throws CertificateException {
    var certificate = (X509Certificate) chain.getFirst();
    CertificateSubject subject = CertificateSubject.parse(certificate);
    Organization organization = configuration.findOrganization(subject.organizationName());
    if (organization == null) {
      throw new CertificateException(
          "the certificate's organization '%s' is not a member of the network"
              .formatted(subject.organizationName()));
    }
    verifyChain(chain, organization);
    if (organization.getRevokedTlsKeysList().contains(TlsCredential.computeKeyHash(certificate))) {
      throw new CertificateException(
          "certificate " + certificate.getSubjectX500Principal() + " is revoked");
    }
    return subject.unit().equals(CertificateSubject.NODE_UNIT)
        ? identifyNode(subject, organization.getId(), configuration)
        : new CallerIdentity(organization.getId(), 0);
  }

  /** A certificate without a signing key is a node's only while that name has had a single key. */
  private CallerIdentity identifyNode(
      CertificateSubject subject, int organizationId, NetworkConfiguration configuration) {
    Set<ByteString> matchingKeys =
        listDefinitions(subject.commonName(), configuration).stream()
            .filter(definition -> definition.getOrganizationId() == organizationId)
            .map(NodeDefinition::getSigningKey)
            .filter(
                key ->
                    subject.signingKey().isEmpty()
                        || subject.signingKey().equals(CertificateSubject.formatKey(key)))
            .collect(Collectors.toSet());
    if (matchingKeys.isEmpty()) {
      // A later configuration can add it.
      return new CallerIdentity(organizationId, 0);
    }
    NodeDefinition node = configuration.findNode(subject.commonName());
    return node != null
            && node.getOrganizationId() == organizationId
            && matchingKeys.equals(Set.of(node.getSigningKey()))
        ? new CallerIdentity(organizationId, node.getId())
        : CallerIdentity.REMOVED_NODE;
  }

  private List<NodeDefinition> listDefinitions(
      String nodeName, NetworkConfiguration configuration) {
    NodeHistory history = nodeHistory;
    if (history == null || !history.configurationHash().equals(configuration.getHash())) {
      history =
          new NodeHistory(
              configuration.getHash(),
              configuration.listAllNodes().stream()
                  .collect(Collectors.groupingBy(NodeDefinition::getName)));
      nodeHistory = history;
    }
    return history.definitionsByName().getOrDefault(nodeName, List.of());
  }

  /** A chain can continue beyond the listed roots, to retired ones. */
  private void verifyChain(List<Certificate> chain, Organization organization)
      throws CertificateException {
    List<CertificateException> failures = new ArrayList<>();
    for (int length = 1;
        length <= Math.min(chain.size(), 1 + TlsCredential.MAX_CROSS_CERTIFICATES);
        length++) {
      try {
        verifyIssuer(chain.subList(0, length), organization);
        return;
      } catch (CertificateException e) {
        failures.add(e);
      }
    }
    throw failures.getFirst();
  }

  private void verifyIssuer(List<Certificate> path, Organization organization)
      throws CertificateException {
    var certificate = (X509Certificate) path.getFirst();
    try {
      Set<TrustAnchor> anchors = new HashSet<>();
      for (ByteString root : organization.getTlsRootsList()) {
        anchors.add(new TrustAnchor(TlsCredential.parseCertificate(root.toByteArray()), null));
      }
      PKIXParameters parameters = new PKIXParameters(anchors);
      parameters.setRevocationEnabled(false);
      parameters.setDate(Date.from(clock.instant()));
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(path), parameters);
    } catch (GeneralSecurityException e) {
      throw new CertificateException(
          "certificate %s (valid until %s) is not accepted for organization %s: %s"
              .formatted(
                  certificate.getSubjectX500Principal(),
                  certificate.getNotAfter().toInstant(),
                  organization.getName(),
                  e.getMessage()),
          e);
    }
  }
}

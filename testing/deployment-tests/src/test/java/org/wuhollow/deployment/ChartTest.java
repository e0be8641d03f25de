package org.wuhollow.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.deployment.Commands.formatCommand;
import static org.wuhollow.deployment.Commands.retryUntilSuccess;
import static org.wuhollow.deployment.Commands.runProgram;
import static org.wuhollow.deployment.Commands.runWuhollow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.testsupport.InstalledPrograms;
import org.wuhollow.transport.OrganizationDirectory;

/** Installs the chart on a real API server, which has no kubelet and so runs no pod. */
class ChartTest {
  static final Path CHART = Commands.CHECKOUT.resolve("deploy/helm/wuhollow");
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path root;

  @BeforeEach
  void exportMember() throws IOException {
    var _ = InstalledPrograms.requireProgram("helm");
    Path hosts = Files.writeString(root.resolve("hosts"), "ledger.example:7000\n");
    runWuhollow("cluster init --dir %s/cluster --hosts %s --peers-per-org 2", root, hosts);
    OrganizationDirectory organization =
        OrganizationDirectory.load(root.resolve("cluster/organizations/trader1"));
    for (String name : List.of("kim@desk", "kim_adesk")) {
      organization.saveIdentityKey(name, SigningKey.generate());
    }
    runWuhollow("member kubernetes --dir %s/cluster --as trader1 --out %s", root, root);
  }

  @Test
  void apiServerAcceptsTheChartUnderTheRestrictedPolicy() throws Exception {
    List.of("etcd", "kube-apiserver", "kubectl").forEach(InstalledPrograms::requireProgram);
    int port = FreePorts.findRange(3);
    try (var _ = startEtcd(port);
        ChildProcess server = startApiServer(port)) {
      retryUntilSuccess(
          () -> {
            server.checkAlive();
            return runKubectl("get --raw /readyz");
          });
      runKubectl("create namespace ledger");
      runKubectl("label namespace ledger pod-security.kubernetes.io/enforce=restricted");
      runKubectl("create serviceaccount default");
      runKubectl("apply --server-side --filename %s/secrets.json", root);

      installChart("gateway.trustedProxies={10.0.0.0/8},ingress.host=console.example");
      assertThat(runKubectl("get statefulsets,deployments,ingresses,pdb --output name").lines())
          .containsExactlyInAnyOrder(
              "statefulset.apps/ledger-orderer1",
              "statefulset.apps/ledger-trader1-peer1",
              "statefulset.apps/ledger-trader1-peer2",
              "deployment.apps/ledger-gateway",
              "ingress.networking.k8s.io/ledger-gateway",
              "poddisruptionbudget.policy/ledger-peer",
              "poddisruptionbudget.policy/ledger-orderer",
              "poddisruptionbudget.policy/ledger-gateway");
      assertPodsAreAdmitted();

      installChart(
          "gateway.tlsSecretName=console,peer.service.type=LoadBalancer,"
              + "nodes.trader1-peer2.env.WUHOLLOW_MEMORY_BUDGET_MIB=2000000");
      assertPodsAreAdmitted();
      assertThat(runKubectl("get statefulset ledger-trader1-peer2 --output json"))
          .contains("\"2000000\"");
      assertThat(runKubectl("get statefulset ledger-trader1-peer1 --output json"))
          .doesNotContain("WUHOLLOW_MEMORY_BUDGET_MIB");
    }
  }

  @Test
  void secretsHoldOnlyTheKeysThatThePodsNeed() throws IOException {
    Path secrets = root.resolve("secrets.json");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secrets)))
        .isEqualTo("rw-------");
    assertThat(Files.readString(secrets))
        .contains("kim_adesk.key", "kim_uadesk.key")
        .doesNotContain("admin.key", "recovery.key", "tls-ca.pem", "bank1");
  }

  @Test
  void defaultImageIsThatOfThisRelease() throws IOException {
    assertThat(Files.readAllLines(CHART.resolve("Chart.yaml")))
        .contains("appVersion: " + System.getProperty("wuhollow.version"));
  }

  @Test
  void gatewayNeedsTlsOrATrustedProxy() {
    assertThatThrownBy(
            () ->
                runProgram(
                    "helm template ledger %s --values %s/values.yaml --set image.repository=wuhollow",
                    CHART, root))
        .hasMessageContaining("set gateway.trustedProxies or gateway.tlsSecretName");
  }

  private void installChart(String settings) throws Exception {
    runProgram(
        "helm upgrade --install ledger %s --kubeconfig %s/kubeconfig --values %s/values.yaml --set image.repository=wuhollow,%s",
        CHART, root, root, settings);
  }

  /** The policy and the last validation rules apply to pods, which no controller creates here. */
  private void assertPodsAreAdmitted() throws Exception {
    for (JsonNode workload :
        JSON.readTree(runKubectl("get statefulsets,deployments --output json")).path("items")) {
      ObjectNode pod = (ObjectNode) workload.at("/spec/template");
      pod.put("apiVersion", "v1").put("kind", "Pod").withObject("/metadata").put("name", "probe");
      for (JsonNode claim : workload.at("/spec/volumeClaimTemplates")) {
        pod.withArray("/spec/volumes")
            .addObject()
            .put("name", claim.at("/metadata/name").asText())
            .putObject("persistentVolumeClaim")
            .put("claimName", "probe");
      }
      Path file = Files.writeString(root.resolve("pod.json"), pod.toString());
      assertThat(runKubectl("create --dry-run=server --filename %s", file))
          .isEqualTo("pod/probe created (server dry run)\n");
    }
  }

  private String runKubectl(String format, Object... values) throws Exception {
    List<String> command =
        new ArrayList<>(
            formatCommand("kubectl --kubeconfig %s/kubeconfig --cache-dir %s/cache", root, root));
    command.addAll(formatCommand(format, values));
    return runProgram(command);
  }

  private ChildProcess startEtcd(int port) throws IOException {
    String client = "http://127.0.0.1:" + (port + 1);
    String peer = "http://127.0.0.1:" + (port + 2);
    return new ChildProcess(
        formatCommand(
            "etcd --data-dir %s/etcd --listen-client-urls %s --advertise-client-urls %s --listen-peer-urls %s",
            root, client, client, peer),
        root.resolve("etcd.log"));
  }

  private ChildProcess startApiServer(int port) throws Exception {
    String token = UUID.randomUUID().toString();
    Files.writeString(root.resolve("tokens.csv"), token + ",test,test,system:masters\n");
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    Path keyFile =
        Files.writeString(
            root.resolve("accounts.key"),
            "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
                .formatted(Base64.getMimeEncoder().encodeToString(key)));
    Files.writeString(
        Files.createFile(
            root.resolve("kubeconfig"),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
        """
        apiVersion: v1
        kind: Config
        clusters: [{name: test, cluster: {server: "https://127.0.0.1:%s", certificate-authority: apiserver.crt}}]
        users: [{name: test, user: {token: "%s"}}]
        contexts: [{name: test, context: {cluster: test, user: test, namespace: ledger}}]
        current-context: test
        """
            .formatted(port, token));
    return new ChildProcess(
        formatCommand(
            "kube-apiserver --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port %s"
                + " --etcd-servers http://127.0.0.1:%s --cert-dir %s --token-auth-file %s/tokens.csv"
                + " --service-account-key-file %s --service-account-signing-key-file %s"
                + " --service-account-issuer https://127.0.0.1 --service-cluster-ip-range 10.0.0.0/24"
                + " --endpoint-reconciler-type none --authorization-mode RBAC",
            port, port + 1, root, root, keyFile, keyFile),
        root.resolve("apiserver.log"));
  }
}

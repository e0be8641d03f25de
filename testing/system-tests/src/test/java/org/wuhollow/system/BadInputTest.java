package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.Main;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.TransportLimits;

/** Each test ends with a commit and an audit, to show that its bad input did no harm. */
class BadInputTest {
  private static final String PEER = "trader1-peer1";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;
  private static NetworkConfiguration configuration;
  private static int siteCount;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--orgs", "3", "--orderers", "1").assertSuccess();
    configuration = cluster.getDirectory().loadGenesisConfiguration();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void assertCommitsContinue() throws Exception {
    cluster.invokeGrain("warehouse1", createSiteCall()).assertSuccess();
    cluster.assertConsistent();
  }

  @Test
  void secondProcessOnANodeDirectoryIsRefused() throws Exception {
    int exitCode =
        runUntilExit(
            JavaProcesses.createCommand(
                Main.class.getName(),
                "peer",
                "--dir",
                cluster.getDirectory().getNode(PEER).path().toString()),
            directory.resolve("second.log"));

    assertThat(exitCode).isEqualTo(1);
    assertThat(directory.resolve("second.log"))
        .content()
        .contains("in use by process " + cluster.getProcesses().findPid(PEER).orElseThrow());
  }

  @Test
  void nodeWithoutSpaceForItsSignatureLibraryStopsWithTheCause() throws Exception {
    cluster.runCommand("cluster stop orderer1").assertSuccess();
    // ACCP's library exceeds this limit, and a log with a few blocks does not.
    List<String> command = new ArrayList<>(List.of("prlimit", "--fsize=" + (1 << 20)));
    String nodePath = cluster.getDirectory().getNode("orderer1").path().toString();
    command.addAll(JavaProcesses.createCommand(Main.class.getName(), "orderer", "--dir", nodePath));
    Path logFile = directory.resolve("limited.log");

    int exitCode = runUntilExit(command, logFile);

    assertThat(exitCode).isNotZero();
    assertThat(logFile).content().containsPattern("File too large.*Free or repair the disk");
    cluster.startCluster().assertSuccess();
  }

  @Test
  void portInUseIsReportedWithItsNumber() throws IOException {
    int port = configuration.findNode(PEER).getPort();
    cluster.runCommand("cluster stop", PEER).assertSuccess();

    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      cluster
          .runCommand("cluster start", PEER)
          .assertFailure(PEER, "cannot listen on 127.0.0.1:" + port);
    }

    cluster.startCluster().assertSuccess();
  }

  @Test
  void nonMemberWithAMembersNameCannotConnect() throws IOException {
    var nonMember =
        OrganizationDirectory.create(directory.resolve("nonMember"), "trader1", Instant.now());

    try (Transport transport = nonMember.openTransport(() -> configuration)) {
      for (NodeDefinition node : listNodes()) {
        var stub = DeliveryServiceGrpc.newBlockingStub(transport.getChannel(node.getId()));
        assertThatThrownBy(() -> stub.getHead(HeadRequest.getDefaultInstance()))
            .hasMessageStartingWith("UNAVAILABLE");
      }
    }
  }

  @Test
  void misspelledRoleIsRefused() {
    cluster
        .runCommand("identity enroll --as warehouse1 typist --roles warehouse,traider")
        .assertInvalidRequest("\"traider\"", "trader");
    assertThat(cluster.runCommand("identity list --as warehouse1").assertSuccess().output())
        .doesNotContain("typist");
  }

  @Test
  void revokedIdentityCannotInvoke() {
    cluster.runCommand("identity enroll --as warehouse1 clerk --roles warehouse").assertSuccess();
    cluster.invokeGrain("warehouse1", createSiteCall(), "--identity", "clerk").assertSuccess();
    assertThat(cluster.runCommand("identity list --as warehouse1").assertSuccess().output())
        .contains("clerk");

    cluster.runCommand("identity revoke --as warehouse1 clerk").assertSuccess();

    cluster
        .invokeGrain("warehouse1", createSiteCall(), "--identity", "clerk")
        .assertInvalidRequest("clerk", "revoked");
    cluster
        .runCommand("identity enroll --as warehouse1 clerk --roles warehouse")
        .assertFailure("this key of identity clerk is revoked");
  }

  @Test
  void revokedKeyStaysRefusedAfterAnotherKey() throws IOException {
    String enrollment = "identity enroll --as warehouse1 weigher --roles warehouse";
    String firstKey =
        HexFormat.of().formatHex(SigningKey.generate().getVerifyingKey().getBytes().toByteArray());
    cluster.runCommand(enrollment, "--public-key", firstKey).assertSuccess();
    cluster.runCommand("identity revoke --as warehouse1 weigher").assertSuccess();
    cluster.runCommand(enrollment).assertSuccess();
    cluster.runCommand(enrollment).assertSuccess();
    cluster.runCommand("identity revoke --as warehouse1 weigher").assertSuccess();

    cluster
        .runCommand(enrollment, "--public-key", firstKey)
        .assertFailure("this key of identity weigher is revoked");
  }

  @Test
  void mistakesOnTheCommandLineAreNamed() {
    cluster.invokeGrain("nobody", "get_site").assertInvalidRequest("nobody", "warehouse1");
    cluster.invokeGrain("bank1", "mint_cash").assertInvalidRequest("mint_cash");
    cluster.invokeGrain("bank1", "open_account owner").assertInvalidRequest("name=value");
    cluster.invokeGrain("bank1", "open_account colour=red").assertInvalidRequest("colour");
    cluster
        .invokeGrain("bank1", "deposit_cash owner=trader1 account=a amount=-1")
        .assertFailure("amount");
    cluster.queryGrain("bank1", "get_receipt warehouse=warehouse1 serial=7").assertFailure("7");
    cluster.runCommand("status --as bank1 xyz").assertInvalidRequest("hex");
    cluster.runCommand("cluster stop orderer9").assertInvalidRequest("orderer9", "orderer1");
    cluster.startCluster("--orgs", "5").assertFailure("--orgs 3");
  }

  @Test
  void garbageBytesOnEveryPortStopNoNode() throws IOException {
    for (NodeDefinition node : listNodes()) {
      NodeSettings settings = cluster.getDirectory().getNode(node.getName()).loadSettings();
      for (int port : List.of(settings.listenPort(), settings.monitoringPort())) {
        for (int length : List.of(0, 3, 1000, 1 << 20)) {
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(createRandomBytes(length));
          } catch (SocketException e) {
            assertThat(e).isNotInstanceOf(ConnectException.class);
          }
        }
      }
    }
  }

  @Test
  void malformedMessagesOnEveryMethodStopNoNode() throws IOException {
    List<String> methods = new ArrayList<>(List.of("wuhollow.Unknown/Method"));
    Stream.of(
            DeliveryServiceGrpc.getServiceDescriptor(),
            OrderingServiceGrpc.getServiceDescriptor(),
            SessionServiceGrpc.getServiceDescriptor())
        .flatMap(service -> service.getMethods().stream())
        .forEach(method -> methods.add(method.getFullMethodName()));
    byte[] truncated = {0x0a, 0x7f, 1};
    byte[] oversized = new byte[TransportLimits.MAX_REQUEST_BYTES + 1];

    try (Transport transport = openMemberTransport()) {
      for (String name : List.of("orderer1", PEER)) {
        Channel channel = transport.getChannel(configuration.findNode(name).getId());
        for (String method : methods) {
          for (byte[] message : List.of(truncated, createRandomBytes(500), oversized)) {
            assertThat(sendMessage(channel, method, message, TestCluster.TIMEOUT))
                .as("%s at %s", method, name)
                .isNotIn(Status.Code.OK, Status.Code.DEADLINE_EXCEEDED);
          }
          // An empty message is well formed, and can open a stream that never ends.
          sendMessage(channel, method, new byte[0], Duration.ofMillis(500));
        }
      }
    }
  }

  @Test
  void orderedGarbageIsCommittedAsMalformed() throws Exception {
    byte[] bundle = createRandomBytes(300);
    bundle[0] = 2; // The transaction count, which is all that an orderer reads.
    byte[] request =
        SubmitRequest.newBuilder()
            .setRequestId(1)
            .setBundle(ByteString.copyFrom(bundle))
            .build()
            .toByteArray();

    try (Transport transport = openMemberTransport()) {
      sendMessage(
          transport.getChannel(configuration.findNode("orderer1").getId()),
          OrderingServiceGrpc.getSubmitMethod().getFullMethodName(),
          request,
          TestCluster.TIMEOUT);
      var credential =
          cluster
              .getDirectory()
              .loadOrganization("trader1")
              .signAdminCredential(configuration.getNetworkId());
      var blocks =
          DeliveryServiceGrpc.newBlockingStub(
                  credential.attachTo(
                      transport.getChannel(configuration.findNode("trader1-peer1").getId())))
              .withDeadlineAfter(TestCluster.TIMEOUT)
              .deliverCommitted(DeliverRequest.newBuilder().setStartHeight(1).build());
      ByteString flags =
          Stream.generate(() -> blocks.next().getFlags())
              .filter(candidate -> candidate.byteAt(0) != ValidityFlag.VALID_VALUE)
              // The other tests leave their rejections, and the copies that a client resubmitted.
              .filter(candidate -> candidate.byteAt(0) != ValidityFlag.REJECTED_VALUE)
              .filter(candidate -> candidate.byteAt(0) != ValidityFlag.DUPLICATE_VALUE)
              .findFirst()
              .orElseThrow();
      assertThat(flags.toByteArray())
          .containsExactly(ValidityFlag.MALFORMED_VALUE, ValidityFlag.MALFORMED_VALUE);
    }
  }

  private static int runUntilExit(List<String> command, Path logFile)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(TestCluster.TIMEOUT)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return process.exitValue();
  }

  private static Transport openMemberTransport() throws IOException {
    return cluster.getDirectory().loadOrganization("trader1").openTransport(() -> configuration);
  }

  private static List<NodeDefinition> listNodes() {
    return Stream.concat(configuration.getOrderers().stream(), configuration.getPeers().stream())
        .toList();
  }

  private static String createSiteCall() {
    return "register_site location=Ames license=IA-1 site=site" + ++siteCount;
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  /** Sends one message, and returns OK if a response arrives, or else the call's status. */
  private static Status.Code sendMessage(
      Channel channel, String method, byte[] message, Duration timeout) {
    var descriptor =
        MethodDescriptor.newBuilder(new RawMarshaller(), new RawMarshaller())
            .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
            .setFullMethodName(method)
            .build();
    try {
      var _ =
          ClientCalls.blockingServerStreamingCall(
                  channel, descriptor, CallOptions.DEFAULT.withDeadlineAfter(timeout), message)
              .hasNext();
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }

  private static final class RawMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

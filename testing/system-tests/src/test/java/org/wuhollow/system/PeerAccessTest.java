package org.wuhollow.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.ReferenceServiceGrpc;
import org.wuhollow.protocol.SecretServiceGrpc;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.Transport;

/** Calls every method of a bank's peer as every kind of caller. */
final class PeerAccessTest {
  private static final List<ServiceDescriptor> SERVICES =
      List.of(
          ContractServiceGrpc.getServiceDescriptor(),
          DeliveryServiceGrpc.getServiceDescriptor(),
          InspectionServiceGrpc.getServiceDescriptor(),
          MarkerServiceGrpc.getServiceDescriptor(),
          RecoveryServiceGrpc.getServiceDescriptor(),
          ReferenceServiceGrpc.getServiceDescriptor(),
          SecretServiceGrpc.getServiceDescriptor(),
          SessionServiceGrpc.getServiceDescriptor());

  private static final String PUBLIC = "GetHead ListConfigurationUpdates ListEncryptionKeys ";
  private static final String BLOCKS = "Deliver DeliverCommitted ";
  private static final String JARS = "GetApiAnnotations GetRecordTypes FormatRecords ";
  private static final String ORDERER = PUBLIC + BLOCKS + "ExchangeMarker ";
  private static final String CLIENT = PUBLIC + "OpenSession ";
  private static final String PEER =
      CLIENT
          + BLOCKS
          + "Attest DescribeLedger PrepareSnapshot ListHashedChunks ReadChunk ListInitialStateChunks SummarizeBlocks ReadBlocks ";
  private static final String CONFINED =
      CLIENT + JARS + BLOCKS + "FindReference FindReplacedValues RunReport RevealSecrets ";

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static NetworkConfiguration configuration;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory.resolve("network"));
    cluster.startCluster("--orgs", "3", "--orderers", "3", "--ordering", "raft").assertSuccess();
    cluster.runCommand("identity enroll farmer --customer F1 --as bank1").assertSuccess();
    configuration = cluster.getDirectory().loadGenesisConfiguration();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Arguments> listCallers() {
    return Stream.of(
        Arguments.of("orderer", "bank1", "", ORDERER),
        Arguments.of("orderer", "bank1", "admin", ORDERER),
        Arguments.of("orderer", "trader1", "", ORDERER),
        Arguments.of("peer", "bank1", "", PEER + JARS + "ReadReferencePages"),
        Arguments.of("peer", "trader1", "", PEER),
        Arguments.of("peer", "trader1", "admin", PEER),
        Arguments.of("client", "trader1", "", CLIENT),
        Arguments.of("client", "trader1", "admin", CLIENT),
        Arguments.of("client", "bank1", "", CLIENT + JARS),
        Arguments.of("client", "bank1", "farmer", CONFINED),
        Arguments.of("client", "bank1", "admin", CONFINED + "ScanState Attest"));
  }

  /** The credential is always one of the bank, as a caller could have intercepted it. */
  @ParameterizedTest(name = "{0} of {1} with credential ''{2}''")
  @MethodSource("listCallers")
  void admitsOnlyTheListedMethods(
      String role, String memberName, String identityName, String expectedMethods)
      throws Exception {
    try (var transport =
        new Transport(
            findCredentialFile(role, memberName), () -> configuration, Clock.systemUTC())) {
      Channel channel = transport.getChannel(configuration.findNode("bank1-peer1").getId());
      if (!identityName.isEmpty()) {
        channel = signCredential(identityName).attachTo(channel);
      }
      Set<String> admittedMethods = new TreeSet<>();
      for (ServiceDescriptor service : SERVICES) {
        for (MethodDescriptor<?, ?> method : service.getMethods()) {
          if (isAdmitted(channel, method)) {
            admittedMethods.add(method.getBareMethodName());
          }
        }
      }
      assertThat(admittedMethods).containsExactlyInAnyOrder(expectedMethods.strip().split(" "));
    }
  }

  private static Path findCredentialFile(String role, String memberName) throws IOException {
    if (role.equals("client")) {
      return cluster.getDirectory().loadOrganization(memberName).getCredentialFile();
    }
    NodeDefinition node =
        (role.equals("peer") ? configuration.getPeers() : configuration.getOrderers())
            .stream()
                .filter(
                    each ->
                        configuration
                            .getOrganizationName(each.getOrganizationId())
                            .equals(memberName))
                .findFirst()
                .orElseThrow();
    return cluster.getDirectory().getNode(node.getName()).getCredentialFile();
  }

  private static ReaderCredential signCredential(String identityName) throws IOException {
    ClientIdentity identity =
        ClientIdentity.load(cluster.getDirectory().getOrganizationPath("bank1"), identityName);
    return ReaderCredential.sign(configuration.getNetworkId(), identityName, identity.signingKey());
  }

  /** Sends an empty request. Any answer but a denial comes from the method's handler. */
  private static <I, O> boolean isAdmitted(Channel channel, MethodDescriptor<I, O> method)
      throws Exception {
    var firstAnswer = new CompletableFuture<Status>();
    ClientCall<I, O> call = channel.newCall(method, CallOptions.DEFAULT.withWaitForReady());
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(O message) {
            firstAnswer.complete(Status.OK);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            firstAnswer.complete(status);
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(method.parseRequest(InputStream.nullInputStream()));
    call.halfClose();
    try {
      return firstAnswer.get(TestCluster.TIMEOUT.toSeconds(), SECONDS).getCode()
          != Status.Code.PERMISSION_DENIED;
    } finally {
      call.cancel("the test has its answer", null);
    }
  }
}

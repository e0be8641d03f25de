import org.wuhollow.core.crypto.Hash;
import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.RevealResponse;
import org.wuhollow.protocol.SecretServiceGrpc;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;

// Stands in for bank1's peer, and delivers a recorded ledger's transactions again and again, at any
// rate. Clients verify no block, so a few cores can feed them like a large network.
//   record CLUSTER                    stores the blocks, and key prefixes, in the current directory
//   serve CLUSTER START_HEIGHT RATE   delivers new blocks above START_HEIGHT

static final Path BLOCKS = Path.of("blocks");
static final long BLOCK_INTERVAL_MS = 25;

final List<StoredBlock> blocks = new ArrayList<>();
long startHeight;

/** Those of the blocks from {@link #startHeight} on. */
final List<Hash> hashes = new ArrayList<>();

long startMs;

void main(String[] arguments) throws Exception {
  var cluster = new ClusterDirectory(Path.of(arguments[1]));
  if (arguments[0].equals("record")) {
    recordLedger(cluster);
    return;
  }
  startHeight = Long.parseLong(arguments[2]);
  mergeBlocks(Long.parseLong(arguments[3]) * BLOCK_INTERVAL_MS / 1_000);
  NodeContext node = NodeContext.open(cluster.getNode("bank1-peer1"));
  startMs = System.currentTimeMillis();
  node.startServer(List.of(createDeliveryService(), createSecretService(node), createSessionService()));
  IO.println("serving");
  Thread.currentThread().join();
}

void recordLedger(ClusterDirectory cluster) throws IOException {
  var organization = cluster.loadOrganization("bank1");
  Map<String, Integer> countsByPrefix = new HashMap<>();
  try (var reader = LedgerReader.open(organization.getPath());
      var transport = organization.openTransport(reader::getConfiguration);
      EventStream events = reader.openEvents(EventCursor.START, EventFilter.ALL);
      OutputStream output = new BufferedOutputStream(Files.newOutputStream(BLOCKS))) {
    long height = reader.fetchHeight();
    var channel =
        organization
            .signAdminCredential(reader.getGenesisHash())
            .attachTo(transport.getChannel(reader.getConfiguration().findNode("bank1-peer1").getId()));
    var request = DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(height).build();
    for (var stored = DeliveryServiceGrpc.newBlockingStub(channel).deliverCommitted(request); stored.hasNext(); ) {
      stored.next().writeDelimitedTo(output);
    }
    // Each prefix selects 100 serials of one warehouse.
    while (!events.getCursor().equals(EventCursor.atEndOfBlock(height))) {
      events.pollEvent(Duration.ofSeconds(1)).stream()
          .flatMap(event -> event.content().changes().stream())
          .filter(change -> change.key().startsWith("receipt/"))
          .forEach(change -> countsByPrefix.merge(change.key().replaceAll("..$", ""), 1, Integer::sum));
    }
    IO.println(height);
  }
  Files.write(
      Path.of("prefixes"),
      countsByPrefix.keySet().stream().sorted(Comparator.comparing(countsByPrefix::get).reversed()).limit(1_000).toList());
}

/** Joins the recorded blocks to ones with on average {@code transactionCount} valid transactions. */
void mergeBlocks(long transactionCount) throws IOException {
  try (InputStream input = new BufferedInputStream(Files.newInputStream(BLOCKS))) {
    StoredBlock.Builder merged = StoredBlock.newBuilder();
    long validCount = 0;
    for (StoredBlock block; (block = StoredBlock.parseDelimitedFrom(input)) != null; ) {
      if (block.getFlags().isEmpty()) {
        continue;
      }
      merged.setFlags(merged.getFlags().concat(block.getFlags()));
      merged.getBlockBuilder().setSignedHeader(block.getBlock().getSignedHeader()).addAllPayloads(block.getBlock().getPayloadsList());
      for (byte flag : block.getFlags()) {
        validCount += flag == org.wuhollow.protocol.ValidityFlag.VALID_VALUE ? 1 : 0;
      }
      while (validCount >= transactionCount * (blocks.size() + 1)) {
        blocks.add(merged.build());
        merged.clearFlags().getBlockBuilder().clearPayloads();
      }
    }
  }
}

long getHeight() {
  return startHeight + (System.currentTimeMillis() - startMs) / BLOCK_INTERVAL_MS;
}

BlockHeader createHeader(long height, BlockHeader recorded, Hash previousHash) {
  return new BlockHeader(
      recorded.kind(), height, recorded.configurationNumber(), startMs + (height - startHeight) * BLOCK_INTERVAL_MS,
      previousHash, recorded.payloadDigests(), recorded.orderingMetadata());
}

/** A stream checks that each block follows the one before. */
synchronized Hash getPreviousHash(long height) {
  while (hashes.size() < height - startHeight) {
    long nextHeight = startHeight + hashes.size();
    StoredBlock block = blocks.get((int) (nextHeight % blocks.size()));
    BlockHeader recorded = BlockHeader.decode(block.getBlock().getSignedHeader().getHeader());
    hashes.add(BlockHeader.computeHash(createHeader(nextHeight, recorded, getPreviousHash(nextHeight)).encode()));
  }
  return height > startHeight ? hashes.get((int) (height - startHeight - 1)) : new Hash(0, 0, 0, 0);
}

/** Its time is that at which it becomes available. */
StoredBlock createBlock(long height) {
  StoredBlock.Builder block = blocks.get((int) (height % blocks.size())).toBuilder();
  BlockHeader recorded = BlockHeader.decode(block.getBlock().getSignedHeader().getHeader());
  var header = createHeader(height, recorded, getPreviousHash(height));
  block.getBlockBuilder().setSignedHeader(SignedHeader.newBuilder().setHeader(header.encode()));
  return block.build();
}

DeliveryServiceGrpc.DeliveryServiceImplBase createDeliveryService() {
  return new DeliveryServiceGrpc.DeliveryServiceImplBase() {
    @Override
    public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> responses) {
      var stream = (ServerCallStreamObserver<StoredBlock>) responses;
      stream.setOnCancelHandler(() -> {});
      Thread.startVirtualThread(
          () -> {
            for (long height = request.getStartHeight(); !stream.isCancelled(); ) {
              if (stream.isReady() && height <= getHeight()) {
                stream.onNext(createBlock(height++));
                if (height - 1 == request.getEndHeight()) {
                  stream.onCompleted();
                  return;
                }
              } else {
                LockSupport.parkNanos(1_000_000);
              }
            }
          });
    }

    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      SignedHeader head = createBlock(getHeight()).getBlock().getSignedHeader();
      responses.onNext(HeadResponse.newBuilder().setIsCurrent(true).setHead(head).build());
      responses.onCompleted();
    }
  };
}

SecretServiceGrpc.SecretServiceImplBase createSecretService(NodeContext node) {
  Keyring keyring = node.getKeyring(node.getConfiguration().findOrganization("bank1").getId());
  return new SecretServiceGrpc.SecretServiceImplBase() {
    @Override
    public void revealSecrets(RevealRequest request, StreamObserver<RevealResponse> responses) {
      RevealResponse.Builder response = RevealResponse.newBuilder();
      for (ByteString secret : request.getSecretsList()) {
        response.addValueKeys(
            keyring.openValue(node.getConfiguration(), SecretValue.decode(secret)).map(Opening::valueKey).orElseThrow());
      }
      responses.onNext(response.build());
      responses.onCompleted();
    }
  };
}

/** Answers the gateway's checks of an identity's enrollment. */
SessionServiceGrpc.SessionServiceImplBase createSessionService() {
  return new SessionServiceGrpc.SessionServiceImplBase() {
    @Override
    public StreamObserver<SessionRequest> openSession(StreamObserver<SessionResponse> responses) {
      return new StreamObserver<>() {
        @Override
        public void onNext(SessionRequest request) {
          var response = SessionResponse.newBuilder().setRequestId(request.getRequestId()).setHeight(getHeight());
          if (request.hasConfiguration()) {
            response.getConfigurationBuilder();
          } else if (request.hasQuery()) {
            response.getQueryBuilder().addOutcomesBuilder().setValue(ByteString.copyFromUtf8("{}"));
          }
          responses.onNext(response.build());
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }
  };
}

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

// Reads event streams, and prints their rate, their lag, and the gateway's CPU time.
// Arguments: PORT TOKEN GATEWAY_PID all|narrow STREAM_COUNT SECONDS
// A narrow stream has a party filter and one of the key prefixes in ./prefixes. One further stream
// never reads. The lag is that of the first event in each read.

static final Duration WARM_UP = Duration.ofSeconds(10);
static final String TIME_FIELD = "\"time\":\"";

final Histogram lagMs = new ConcurrentHistogram(3);
final LongAdder eventCount = new LongAdder();
final AtomicInteger endedCount = new AtomicInteger();

void main(String[] arguments) throws Exception {
  int port = Integer.parseInt(arguments[0]);
  ProcessHandle gateway = ProcessHandle.of(Long.parseLong(arguments[2])).orElseThrow();
  boolean isNarrow = arguments[3].equals("narrow");
  int streamCount = Integer.parseInt(arguments[4]);
  int seconds = Integer.parseInt(arguments[5]);
  List<String> prefixes = Files.readAllLines(Path.of("prefixes"));
  try (Socket _ = openStream(port, arguments[1], "")) {
    for (int index = 0; index < streamCount; index++) {
      String query =
          isNarrow ? "party=bank1,trader1,warehouse1,shipper1&key_prefix=" + prefixes.get(index % prefixes.size()) : "";
      Socket socket = openStream(port, arguments[1], query);
      Thread.startVirtualThread(() -> readStream(socket, isNarrow ? 8 << 10 : 256 << 10));
      Thread.sleep(2);
    }
    Thread.sleep(WARM_UP);
    lagMs.reset();
    eventCount.reset();
    Duration startCpu = gateway.info().totalCpuDuration().orElseThrow();
    Thread.sleep(Duration.ofSeconds(seconds));
    System.out.printf(
        Locale.ROOT,
        "%d %s: %.1f events/s each; lag p50 %d, p99 %d, max %d ms; gateway %.2f cores; %d ended%n",
        streamCount,
        arguments[3],
        eventCount.doubleValue() / seconds / streamCount,
        lagMs.getValueAtPercentile(50),
        lagMs.getValueAtPercentile(99),
        lagMs.getMaxValue(),
        gateway.info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis() / 1e3 / seconds,
        endedCount.get());
  }
}

Socket openStream(int port, String token, String query) throws IOException {
  var socket = new Socket(InetAddress.getLoopbackAddress(), port);
  String request = "GET /v1/events?%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n".formatted(query, token);
  socket.getOutputStream().write(request.getBytes(ISO_8859_1));
  return socket;
}

/** Misses the few fields that span two reads or two chunks. */
void readStream(Socket socket, int bufferBytes) {
  byte[] buffer = new byte[bufferBytes];
  try (InputStream input = socket.getInputStream()) {
    for (int length; (length = input.read(buffer)) > 0; ) {
      String text = new String(buffer, 0, length, ISO_8859_1);
      int firstOffset = text.indexOf(TIME_FIELD);
      for (int offset = firstOffset; offset >= 0; offset = text.indexOf(TIME_FIELD, offset + 400)) {
        eventCount.increment();
      }
      int endOffset = text.indexOf("Z\"", firstOffset);
      if (firstOffset >= 0 && endOffset >= 0 && text.lastIndexOf('\r', endOffset) < firstOffset) {
        Instant time = Instant.parse(text.substring(firstOffset + TIME_FIELD.length(), endOffset + 1));
        lagMs.recordValue(Math.max(0, System.currentTimeMillis() - time.toEpochMilli()));
      }
    }
  } catch (IOException _) {
    // It counts as ended.
  }
  endedCount.incrementAndGet();
}

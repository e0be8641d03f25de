import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportQuery;

// Times a page of each of grain's reports, currently and at an earlier height, and prints the median
// and maximum in ms. With ROUND_COUNT 0, it only writes the calls, for rows that exist, to CALL_FILE.
//   ORGANIZATION_DIRECTORY CALL_FILE EARLIER_HEIGHT ROUND_COUNT

static final Duration TIMEOUT = Duration.ofSeconds(30);
static final Duration CALL_INTERVAL = Duration.ofMillis(50);

void main(String[] arguments) throws Exception {
  Path callFile = Path.of(arguments[1]);
  long earlierHeight = Long.parseLong(arguments[2]);
  int roundCount = Integer.parseInt(arguments[3]);
  try (var reader = LedgerReader.open(Path.of(arguments[0]))) {
    if (roundCount == 0) {
      Files.write(callFile, listCalls(reader, earlierHeight));
      return;
    }
    // This connects, and loads the client's classes.
    var _ = reader.fetchHeight();
    Map<String, List<List<Long>>> timesByCall = new LinkedHashMap<>();
    for (int round = 0; round < roundCount; round++) {
      for (String call : Files.readAllLines(callFile)) {
        var times = timesByCall.computeIfAbsent(call, _ -> List.of(new ArrayList<>(), new ArrayList<>()));
        times.get(0).add(timeQuery(reader, parseCall(call)));
        times.get(1).add(timeQuery(reader, parseCall(call).withHeight(earlierHeight)));
      }
    }
    timesByCall.forEach(
        (call, times) ->
            IO.println(call.replaceAll("=\\S*", "") + ": " + describeTimes(times.get(0)) + " " + describeTimes(times.get(1))));
  }
}

List<String> listCalls(LedgerReader reader, long height) throws IOException {
  JsonNode receipt = readFirstRow(reader, "holdings", height);
  JsonNode account = readFirstRow(reader, "accounts", height);
  String receiptArguments = formatArguments(receipt, "warehouse", "serial");
  return List.of(
      "holding_totals",
      "holding_totals" + formatArguments(receipt, "site"),
      "holdings",
      "holdings holder=trader1 pledged=true",
      "offers",
      "collateral",
      "pending_actions",
      "daily_position" + formatArguments(receipt, "warehouse"),
      "search text=1",
      "receipt" + receiptArguments,
      "receipt_history" + receiptArguments,
      "provenance" + receiptArguments,
      "successors" + receiptArguments,
      "accounts",
      "account_totals",
      "account_statement order=newest" + formatArguments(account, "bank", "owner", "account"),
      "loans",
      "loan_exposure",
      "credits",
      "shipments",
      "corrections",
      "reversals",
      "withdrawals",
      "correspondents");
}

JsonNode readFirstRow(LedgerReader reader, String call, long height) throws IOException {
  return new ObjectMapper().readTree(reader.runReport(parseCall(call).withHeight(height)).json()).get("rows").get(0);
}

String formatArguments(JsonNode row, String... names) {
  return Stream.of(names).map(name -> " " + name + "=" + row.required(name).asText()).collect(Collectors.joining());
}

ReportQuery parseCall(String call) {
  String[] words = call.split(" ");
  Map<String, String> arguments =
      Stream.of(words).skip(1).map(word -> word.split("=")).collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
  return ReportQuery.of("grain", words[0], arguments).withTimeout(TIMEOUT);
}

long timeQuery(LedgerReader reader, ReportQuery query) throws InterruptedException {
  Thread.sleep(CALL_INTERVAL);
  long startNanos = System.nanoTime();
  var _ = reader.runReport(query);
  return (System.nanoTime() - startNanos) / 1_000_000;
}

String describeTimes(List<Long> timesMs) {
  Collections.sort(timesMs);
  return timesMs.size() == 1 ? timesMs.getFirst().toString() : timesMs.get(timesMs.size() / 2) + "/" + timesMs.getLast();
}

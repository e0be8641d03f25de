package org.wuhollow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.contract.RecordType.FieldType.BOOLEAN;
import static org.wuhollow.contract.RecordType.FieldType.DECIMAL;
import static org.wuhollow.contract.RecordType.FieldType.INTEGER;
import static org.wuhollow.contract.RecordType.FieldType.JSON;
import static org.wuhollow.contract.RecordType.FieldType.TEXT;
import static org.wuhollow.contract.RecordType.FieldType.TIME;
import static org.wuhollow.replica.FakeLedger.createAddition;
import static org.wuhollow.replica.FakeLedger.createDeletion;
import static org.wuhollow.replica.FakeLedger.createTransaction;
import static org.wuhollow.replica.FakeLedger.createWrite;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.Condition;
import org.wuhollow.contract.RecordType.Substitution;
import org.wuhollow.testsupport.PostgresServer;

/** Runs against a real PostgreSQL. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit's lifecycle methods set the fields.
class ReplicatorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final RecordType ITEMS =
      RecordType.of("items", "item/").withFields(TEXT, "name").withIndex("name");
  private static final RecordType ACCOUNTS =
      RecordType.of("accounts", "account/").withSum("balance", "postings");

  private static PostgresServer server;

  private final List<String> messages = new CopyOnWriteArrayList<>();
  private String url;
  private Duration statementTimeout = TIMEOUT;
  private long startHeight;

  private static final class SimulatedCrash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @BeforeAll
  static void startServer() throws IOException {
    server = new PostgresServer();
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void createDatabase() throws SQLException {
    url = server.createDatabase("");
  }

  @Test
  void columnsHaveTheDeclaredTypes() throws Exception {
    RecordType type =
        ITEMS
            .withFields(INTEGER, "serial")
            .withFields(DECIMAL, "offer.price")
            .withFields(TIME, "offer.expires")
            .withFields(BOOLEAN, "sold")
            .withFields(JSON, "limit");
    var ledger =
        new FakeLedger(
            List.of(type),
            createWrite(
                "item/1",
                """
                {"name": "a", "serial": "9223372036854775807", "sold": true, "other": [{}], "limit": [1, "b"],
                 "offer": {"price": "92233720368547758070.10", "expires": "2027-03-01T12:00:00.250Z"}}
                """));
    ledger.addBlock(
        createWrite(
            "item/2",
            "{\"offer\": {\"price\": null, \"expires\": \"+292278994-08-17T07:12:55.807Z\"}, \"limit\": \"c\"}"));

    replicate(ledger);

    assertThat(
            select(
                "key, height, name, serial, offer_price, extract(epoch FROM offer_expires), sold, \"limit\" FROM shop.items ORDER BY key"))
        .containsExactly(
            "item/1|0|a|9223372036854775807|92233720368547758070.10|1803902400.250000|t|[1, \"b\"]",
            "item/2|1|null|null|null|Infinity|f|\"c\"");
    assertThat(
            select(
                "format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = 'shop.items'::regclass AND attnum > 2 ORDER BY attnum"))
        .containsExactly(
            "text", "bigint", "numeric", "timestamp with time zone", "boolean", "jsonb");
    assertThat(select("count(*) FROM pg_indexes WHERE tablename = 'items'")).containsExactly("2");
  }

  @Test
  void textStaysText() throws Exception {
    String text = "'); DROP TABLE shop.items; --\t\\N\r\n\\.\n\"\ud83c\udf3d\0";
    String expected = text.replace('\0', '\u2400');
    var ledger = new FakeLedger(List.of(ITEMS.withFields(JSON, "tags")));
    ledger.addBlock(
        List.of(
            createTransaction(
                text,
                ByteString.copyFromUtf8("{\"\\u0000\": \"\\ud800\"}"),
                List.of(
                    createWrite("item/\0", "{\"name\": \"\\\\N\\u0000\", \"tags\": [\"\\u0000\"]}"),
                    createWrite("item/\u2400", "{\"name\": \"\"}"))),
            createTransaction("", ByteString.copyFromUtf8("1e999999"), List.of()),
            createTransaction("", ByteString.copyFrom(new byte[] {0, -1}), List.of())));

    replicate(ledger);

    assertThat(
            select(
                "reference, arguments ->> 'text', result, encode(result_bytes, 'escape') FROM wuhollow.transactions ORDER BY transaction_index"))
        .containsExactly(
            expected + "|" + expected + "|{\"\u2400\": \"\ufffd\"}|null",
            "null||null|1e999999",
            "null||null|\\000\\377");
    assertThat(select("key, name, tags ->> 0 FROM shop.items ORDER BY key"))
        .containsExactly("item/\u2400|\\N\u2400|\u2400", "item/\u241b\u2400||null");
  }

  @Test
  void recordThatFitsNoColumnDoesNotStopTheReplica() throws Exception {
    var ledger =
        new FakeLedger(List.of(ITEMS.withFields(DECIMAL, "price").withFields(TIME, "time")));
    String longName =
        new Random(1)
            .ints(9_000, 'a', 'z')
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    ledger.addBlock(
        createWrite("item/1", "{\"name\": \"" + longName + "\"}"),
        createWrite("item/2", "{\"price\": \"1e2000000000\"}"),
        createWrite("item/3", "{\"time\": \"soon\"}"),
        createWrite("item/4", "[]"),
        createWrite("item/5", "{\"price\": \"1\"}"),
        createWrite("other/1", "{}"));

    replicate(ledger);

    assertThat(select("key FROM shop.items")).containsExactly("item/5");
    assertThat(select("key FROM shop._undecoded ORDER BY key"))
        .containsExactly("item/1", "item/2", "item/3", "item/4", "other/1");
  }

  /** Each crash discards the open transaction, in the load of the opening state too. */
  @Test
  void equalsAModelAfterRandomChangesAndCrashes() throws Exception {
    var random = new Random(7);
    Map<String, String> model = new TreeMap<>();
    List<KeyChange> opening =
        IntStream.range(0, 40)
            .mapToObj(index -> createWrite("account/" + index, "{\"balance\":1}"))
            .toList();
    opening.forEach(write -> model.put(write.key(), "1"));
    var ledger = new FakeLedger(List.of(ITEMS, ACCOUNTS), opening.toArray(KeyChange[]::new));
    ledger.setReadListener(
        () -> {
          if (random.nextInt(ledger.fetchHeight() < 4 ? 8 : 150) == 0) {
            throw new SimulatedCrash();
          }
        });
    int transactionCount = 0;
    List<String> expectedPostings = new ArrayList<>();
    int crashCount = 0;
    for (int round = 0; round < 25; round++) {
      for (int blockCount = 1 + random.nextInt(3); blockCount > 0; blockCount--) {
        KeyChange[] changes = new KeyChange[random.nextInt(40)];
        for (int index = 0; index < changes.length; index++) {
          Map<String, String> earlier = new TreeMap<>(model);
          changes[index] = drawChange(random, model);
          findPosting(changes[index], earlier, model).ifPresent(expectedPostings::add);
        }
        ledger.addBlock(changes);
        transactionCount += changes.length;
      }
      while (!tryReplicate(ledger)) {
        crashCount++;
      }
      assertThat(
              select(
                  "key || '=' || coalesce(balance::text, 'unknown') FROM shop.accounts UNION ALL SELECT key || '=undecoded' FROM shop._undecoded"))
          .containsExactlyInAnyOrderElementsOf(
              model.entrySet().stream().map(Object::toString).toList());
    }
    assertThat(select("count(*) FROM wuhollow.transactions"))
        .containsExactly("" + transactionCount);
    assertThat(select("key, delta FROM shop.postings ORDER BY height, transaction_index"))
        .isEqualTo(expectedPostings);
    assertThat(crashCount).isGreaterThan(3);
  }

  @Test
  void blockOfSeveralBatchesCommitsAsAWhole() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    TransactionContent transaction =
        createTransaction(
            "", ByteString.EMPTY, Collections.nCopies(100, createAddition("account/1", null)));
    List<TransactionContent> block = new ArrayList<>(Collections.nCopies(1_500, transaction));
    block.addFirst(
        createTransaction("", ByteString.EMPTY, List.of(createAddition("account/2", 5L))));
    block.addLast(block.getFirst());
    ledger.addBlock(block);
    int[] readCount = {0};
    ledger.setReadListener(
        () -> {
          if (++readCount[0] == 1_400) {
            throw new SimulatedCrash();
          }
        });

    assertThat(tryReplicate(ledger)).isFalse();
    assertThat(select("count(*) FROM wuhollow.transactions")).containsExactly("0");
    assertThat(tryReplicate(ledger)).isTrue();
    assertThat(select("key, balance FROM shop.accounts ORDER BY key"))
        .containsExactly("account/1|null", "account/2|10");
  }

  @Test
  void upgradeAddsFieldsAndTypesToEarlierRecords() throws Exception {
    RecordType prices = RecordType.of("prices", "price/").withFields(TEXT, "name");
    RecordType items = ITEMS.withView("offers", "prices", "name");
    var ledger = new FakeLedger(List.of(items, prices), createWrite("price/1", "{\"name\":\"a\"}"));
    ledger.addBlock(
        createWrite("item/1", "{\"name\":\"a\"}"), createWrite("note/1", "{\"name\":\"n\"}"));
    Future<Long> replicator = startReplicator(ledger, 2);
    waitUntil(() -> messages.stream().anyMatch(message -> message.startsWith("Replicating")));
    waitUntil(() -> select("height FROM wuhollow.replica").equals(List.of("1")));
    PostgresServer.executeSql(url, "CREATE VIEW own_view AS SELECT name FROM shop.offers");

    ledger.installVersion(
        2,
        List.of(
            items.withFields(INTEGER, "grade"),
            prices.withFields(DECIMAL, "price"),
            RecordType.of("notes", "note/").withFields(TEXT, "name")),
        json -> json.replace("}", ",\"grade\":2,\"price\":1.5}"));
    ledger.addBlock(createWrite("item/2", "{\"name\":\"b\"}"));

    assertThat(replicator).succeedsWithin(TIMEOUT).isEqualTo(2L);
    assertThat(select("name, grade, price FROM shop.offers ORDER BY name"))
        .containsExactly("a|2|1.5", "b|2|null");
    assertThat(select("name FROM shop.notes")).containsExactly("n");
    assertThat(select("key FROM shop._undecoded")).isEmpty();
    assertThat(select("count(*) FROM own_view")).containsExactly("2");
  }

  @Test
  void upgradeChangesAndRemovesFieldsAndTypes() throws Exception {
    RecordType items = ITEMS.withFields(TEXT, "grade").withView("both", "labels", "name");
    RecordType labels = RecordType.of("labels", "label/").withFields(TEXT, "name");
    var ledger =
        new FakeLedger(
            List.of(items, labels, ACCOUNTS),
            createWrite("item/1", "{\"name\":\"a\",\"grade\":\"2\"}"),
            createWrite("account/1", "{\"balance\":1}"));
    replicate(ledger);

    ledger.installVersion(
        2, List.of(RecordType.of("items", "item/").withFields(INTEGER, "grade")), json -> json);
    replicate(ledger);

    assertThat(select("*, grade + 1 FROM shop.items")).containsExactly("item/1|0|2|3");
    assertThat(select("key FROM shop._undecoded")).containsExactly("account/1");
    assertThat(select("table_name FROM information_schema.tables WHERE table_schema = 'shop'"))
        .containsExactlyInAnyOrder("items", "_undecoded");
  }

  @Test
  void upgradeThatRenamesATypeKeepsItsPostings() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 3L));
    replicate(ledger);

    ledger.installVersion(
        2,
        List.of(RecordType.of("wallets", "account/").withSum("balance", "postings")),
        json -> json);
    ledger.addBlock(createAddition("account/1", 4L));
    replicate(ledger);

    assertThat(select("delta FROM shop.postings ORDER BY height")).containsExactly("3", "4");
  }

  @Test
  void postingsAddUpToASumThatWasWritten() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createWrite("account/1", "{\"balance\":10}"), createAddition("account/1", 3L));

    replicate(ledger);

    assertThat(select("sum(delta) FROM shop.postings")).containsExactly("13");
  }

  @Test
  void postingOfADeletionHasTheFieldsOfItsRecord() throws Exception {
    var ledger =
        new FakeLedger(
            List.of(ACCOUNTS.withFields(TEXT, "site")),
            createWrite("account/1", "{\"balance\":10,\"site\":\"a\"}"));
    ledger.addBlock(
        createDeletion("account/1"),
        createWrite("account/2", "{\"balance\":4,\"site\":\"b\"}"),
        createDeletion("account/2"));

    replicate(ledger);

    assertThat(select("site, delta FROM shop.postings ORDER BY transaction_index"))
        .containsExactly("a|-10", "b|4", "b|-4");
  }

  @Test
  void writeMakesNoPostingWhileTheEarlierSumHasYetToBeLoaded() throws Exception {
    var ledger = new FakeLedger(List.of(ITEMS), createWrite("account/1", "{\"balance\":10}"));
    replicate(ledger);
    PostgresServer.executeSql(url, "DELETE FROM shop._undecoded");
    ledger.installVersion(2, List.of(ITEMS, ACCOUNTS), json -> json);
    ledger.addBlock(createWrite("account/1", "{\"balance\":11}"));
    ledger.setFirstStateHeight(1);

    replicate(ledger);

    assertThat(select("balance FROM shop.accounts")).containsExactly("11");
    assertThat(select("delta FROM shop.postings")).isEmpty();
  }

  @Test
  void additionToARowThatHasYetToBeLoadedIsNotTakenForItsSum() throws Exception {
    var ledger = new FakeLedger(List.of(ITEMS), createWrite("account/1", "{\"balance\":100}"));
    replicate(ledger);
    PostgresServer.executeSql(url, "DELETE FROM shop._undecoded");
    ledger.installVersion(2, List.of(ITEMS, ACCOUNTS), json -> json);
    ledger.addBlock(createAddition("account/1", 5L));
    ledger.setFirstStateHeight(2);
    Future<Long> replicator = startReplicator(ledger, 2);
    waitUntil(() -> select("height FROM wuhollow.replica").contains("1"));

    ledger.addBlock(createWrite("account/1", "{\"balance\":104}"));

    assertThat(replicator.get()).isEqualTo(2);
    assertThat(select("balance FROM shop.accounts")).containsExactly("104");
    assertThat(select("delta FROM shop.postings")).containsExactly("5");
  }

  @Test
  void firstLoadWaitsForTheStateAtItsStartHeight() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createWrite("account/1", "{\"balance\":100}"));
    ledger.addBlock(createWrite("account/1", "{\"balance\":94}"));
    ledger.setFirstStateHeight(2);
    startHeight = 1;
    Future<Long> replicator = startReplicator(ledger, 2);
    waitUntil(() -> messages.stream().anyMatch(message -> message.contains("no peer serves")));

    ledger.setFirstStateHeight(0);

    assertThat(replicator.get()).isEqualTo(2);
    assertThat(select("delta FROM shop.postings")).containsExactly("-6");
  }

  @Test
  void upgradeKeepsTheOptionsOfAView() throws Exception {
    RecordType statuses = RecordType.of("statuses", "status/").withFields(TEXT, "name");
    RecordType items = ITEMS.withView("deals", "statuses", "name");
    var ledger = new FakeLedger(List.of(items, statuses));
    replicate(ledger);
    PostgresServer.executeSql(url, "ALTER VIEW shop.deals SET (security_barrier = true)");

    // The added field replaces the view, and its removal drops it first.
    int version = 1;
    for (RecordType type : List.of(items.withFields(INTEGER, "grade"), items)) {
      ledger.installVersion(++version, List.of(type, statuses), json -> json);
      replicate(ledger);

      assertThat(select("unnest(reloptions) FROM pg_class WHERE oid = 'shop.deals'::regclass"))
          .containsExactly("security_barrier=true");
    }
  }

  @Test
  void substitutionsChangeAViewWithoutADropOrALoad() throws Exception {
    RecordType statuses = RecordType.of("statuses", "status/").withFields(TEXT, "name", "status");
    RecordType rulings = RecordType.of("rulings", "ruling/").withFields(TEXT, "name", "decision");
    RecordType items =
        ITEMS
            .withFields(DECIMAL, "total", "paid", "rest")
            .withFields(JSON, "tags")
            .withFields(TEXT, "note")
            .withView("deals", "statuses", "name");
    var ledger = new FakeLedger(List.of(items, statuses, rulings));
    for (String name : List.of("a", "b", "c")) {
      ledger.addBlock(
          createWrite(
              "item/" + name, "{\"name\":\"" + name + "\",\"total\":9.5,\"paid\":2,\"tags\":[1]}"));
    }
    ledger.addBlock(
        createWrite("status/a", "{\"name\":\"a\",\"status\":\"open\"}"),
        createWrite("status/b", "{\"name\":\"b\",\"status\":\"it's \\\\\"}"));
    ledger.addBlock(
        createWrite("ruling/1", "{\"name\":\"a\",\"decision\":\"release\"}"),
        createWrite("ruling/2", "{\"name\":\"a\",\"decision\":\"release\"}"),
        createWrite("ruling/3", "{\"name\":\"b\",\"decision\":\"bar\"}"));
    replicate(ledger);
    PostgresServer.executeSql(url, "CREATE VIEW own_view AS SELECT * FROM shop.deals");
    var open = new Condition("statuses", "status", "open");
    var quoted = new Condition("statuses", "status", "it's \\");
    var released = new Condition("rulings", "decision", "release");
    List<Substitution> substitutions =
        List.of(
            Substitution.ofDifference(open, "rest", "total", "paid"),
            Substitution.ofConstant(released, "rest", "1"),
            Substitution.ofConstant(quoted, "rest", "0"),
            Substitution.ofConstant(quoted, "note", "'\\"),
            Substitution.ofConstant(quoted, "paid", "no number"),
            Substitution.ofConstant(released, "tags", "[]"));
    ledger.installVersion(
        1, List.of(items.withSubstitutions(substitutions), statuses, rulings), json -> json);
    ledger.setFirstStateHeight(Long.MAX_VALUE);

    replicate(ledger);

    assertThat(select("name, height, paid, rest, tags, note FROM own_view ORDER BY name"))
        .containsExactly("a|5|2|7.5|[]|null", "b|4|null|0|[1]|'\\", "c|3|2|null|[1]|null");

    PostgresServer.executeSql(url, "DROP VIEW own_view");
    ledger.setFirstStateHeight(0);
    ledger.installVersion(2, List.of(items, statuses), json -> json);
    replicate(ledger);
    assertThat(select("DISTINCT rest, tags FROM shop.deals")).containsExactly("null|[1]");
  }

  @Test
  void startsAtAHeightThatOnlyTheFirstPeerLacks() throws Exception {
    var ledger = new FakeLedger(List.of(ITEMS));
    ledger.addBlock(createWrite("item/1", "{}"));
    ledger.addBlock(createWrite("item/2", "{}"));
    ledger.setLagBlockCount(1);

    startHeight = 3;
    assertRefused(ledger, "the start height, 3, is above the ledger's height, 2");
    startHeight = 2;
    assertThat(createReplicator(ledger, 2).replicate()).isEqualTo(2);

    assertThat(select("count(*) FROM shop.items")).containsExactly("2");
  }

  @Test
  void waitsForAJarThatNoPeerHasYet() throws Exception {
    var ledger = new FakeLedger(List.of(ITEMS), createWrite("item/1", "{}"));
    ledger.setReadListener(
        () -> {
          if (messages.isEmpty()) {
            throw new LedgerException(ErrorCode.REJECTED, "the JAR is not installed");
          }
        });

    replicate(ledger);

    assertThat(messages).contains("Waiting for a peer: the JAR is not installed");
    assertThat(select("key FROM shop.items")).containsExactly("item/1");
  }

  @Test
  void secondReplicatorStandsByAndTakesOver() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    Future<Long> first = startReplicator(ledger, 1);
    waitUntil(() -> messages.stream().anyMatch(message -> message.startsWith("Replicating")));
    Future<Long> second = startReplicator(ledger, 2);
    waitUntil(() -> messages.stream().anyMatch(message -> message.contains("standing by")));

    ledger.addBlock(createAddition("account/1", 3L));
    ledger.addBlock(createAddition("account/1", 4L));

    assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(1L);
    assertThat(second).succeedsWithin(TIMEOUT).isEqualTo(2L);
    assertThat(select("balance FROM shop.accounts")).containsExactly("7");
  }

  @Test
  void continuesAfterACrashOfTheDatabase() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 3L));
    Future<Long> replicator = startReplicator(ledger, 2);
    waitUntil(() -> messages.stream().anyMatch(message -> message.startsWith("Replicating")));

    server.crash();
    ledger.addBlock(createAddition("account/1", 4L));
    waitUntil(() -> messages.stream().anyMatch(message -> message.startsWith("Reconnecting")));
    server.start();

    assertThat(replicator).succeedsWithin(TIMEOUT).isEqualTo(2L);
    assertThat(select("balance FROM shop.accounts")).containsExactly("7");
    assertThat(messages).noneMatch(message -> message.contains(PostgresServer.PASSWORD));
  }

  @Test
  void refusesALedgerThatHasDiscardedItsBlocks() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 1_000L));
    replicate(ledger);

    ledger.replaceChain();
    assertRefused(ledger, "block 1 is of a chain that the members have discarded");
    ledger.addBlock(createAddition("account/1", 7L));
    assertRefused(ledger, "block 1 is of a chain that the members have discarded");
  }

  /** That release has no hash, and leaves an existing one behind. */
  @Test
  void continuesAReplicaThatThePreviousReleaseHasWritten() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 3L));
    replicate(ledger);
    PostgresServer.executeSql(
        url, "ALTER TABLE wuhollow.replica DROP COLUMN block_cursor; DROP TABLE wuhollow.members");
    ledger.addBlock(createAddition("account/1", 4L));
    replicate(ledger);
    ledger.addBlock();
    PostgresServer.executeSql(
        url, "UPDATE wuhollow.replica SET height = 3, block_time = to_timestamp(3)");
    ledger.addBlock(createAddition("account/1", 5L));

    replicate(ledger);

    assertThat(select("balance FROM shop.accounts")).containsExactly("12");
  }

  @Test
  void refusesADiscardedChainThatThePreviousReleaseHasWritten() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 1_000L));
    replicate(ledger);
    PostgresServer.executeSql(url, "ALTER TABLE wuhollow.replica DROP COLUMN block_cursor");
    var recovered = new FakeLedger(List.of(ACCOUNTS));
    recovered.replaceChain();

    Future<Long> replicator = startReplicator(recovered, 2);
    waitUntil(() -> messages.stream().anyMatch(message -> message.contains("cannot confirm")));
    recovered.addBlock(createAddition("account/1", 7L));
    recovered.addBlock(createAddition("account/1", 8L));

    assertThat(replicator)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("have discarded");
    assertThat(select("balance FROM shop.accounts")).containsExactly("1000");
  }

  @Test
  void continuesAfterThePreviousReleaseHasStoredTheNextBlocksTime() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 3L));
    replicate(ledger);
    PostgresServer.executeSql(
        url, "UPDATE wuhollow.replica SET block_cursor = NULL, block_time = to_timestamp(2)");
    ledger.addBlock(createAddition("account/1", 4L));

    replicate(ledger);

    assertThat(select("balance FROM shop.accounts")).containsExactly("7");
  }

  @Test
  void rowsOfTwoMembersWithOneNameStayApart() throws Exception {
    List<RecordType> types =
        List.of(
            ITEMS.withFields(RecordType.FieldType.MEMBER, "holder"),
            ACCOUNTS.withFields(RecordType.FieldType.MEMBER, "owner"));
    var ledger = new FakeLedger(types);
    ledger.addBlock(
        createWrite("item/1", "{\"name\":\"bank1/a\",\"holder\":\"bank1\"}"),
        new KeyChange(
            "shop",
            "account/1",
            KeyChange.Kind.ADD,
            ByteString.EMPTY,
            3L,
            "{\"delta\":3,\"owner\":\"bank1\"}"));
    Future<Long> replicator = startReplicator(ledger, 2);
    waitUntil(() -> messages.stream().anyMatch(message -> message.startsWith("Replicating")));
    waitUntil(() -> select("height FROM wuhollow.replica").equals(List.of("1")));

    ledger.installVersion(
        1, types, json -> json.contains("bank1/a") ? json.replace("bank1", "1") : json);
    ledger.setMemberNames(Map.of(1, "1", 2, "bank1"));
    ledger.addBlock(createWrite("item/2", "{\"holder\":\"bank1\"}"));

    assertThat(replicator).succeedsWithin(TIMEOUT).isEqualTo(2L);
    assertThat(select("name, holder FROM shop.items ORDER BY key"))
        .containsExactly("1/a|1", "null|bank1");
    assertThat(select("owner, balance FROM shop.accounts")).containsExactly("1|3");
    assertThat(select("owner FROM shop.postings")).containsExactly("1");
    assertThat(select("organization FROM wuhollow.transactions ORDER BY height"))
        .containsExactly("1", "1", "bank1");
  }

  @Test
  void separatesTwoMembersThatThePreviousReleaseHasMerged() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS.withFields(RecordType.FieldType.MEMBER, "owner")));
    var payment =
        new KeyChange(
            "shop",
            "account/1",
            KeyChange.Kind.ADD,
            ByteString.EMPTY,
            3L,
            "{\"delta\":3,\"owner\":\"bank1\"}");
    ledger.addBlock(payment);
    ledger.addBlock();
    ledger.addBlock(payment);
    replicate(ledger);
    PostgresServer.executeSql(url, "DROP TABLE wuhollow.members");
    ledger.setMemberNames(Map.of(1, "1", 2, "bank1"));

    replicate(ledger);

    assertThat(select("owner FROM shop.postings ORDER BY height")).containsExactly("1", "bank1");
    assertThat(select("organization FROM wuhollow.transactions ORDER BY height"))
        .containsExactly("1", "bank1");
  }

  @Test
  void replicaThatHasAppliedNoBlockAlsoLoadsAnUpgradeAtALaterHeight() throws Exception {
    var ledger = new FakeLedger(List.of(ITEMS), createWrite("item/1", "{\"name\":\"a\"}"));
    replicate(ledger);
    ledger.installVersion(
        2, List.of(ITEMS.withFields(INTEGER, "grade")), json -> json.replace("}", ",\"grade\":2}"));
    ledger.addBlock();
    ledger.setFirstStateHeight(1);

    replicate(ledger);

    assertThat(select("name, grade FROM shop.items")).containsExactly("a|2");
  }

  @Test
  void upgradeLoadsAtALaterHeightIfNoPeerHasTheReplicas() throws Exception {
    var ledger = new FakeLedger(List.of(ITEMS));
    ledger.addBlock(
        createWrite("item/1", "{\"name\":\"a\"}"), createWrite("item/2", "{\"name\":\"b\"}"));
    replicate(ledger);
    ledger.installVersion(
        2, List.of(ITEMS.withFields(INTEGER, "grade")), json -> json.replace("}", ",\"grade\":2}"));
    ledger.addBlock(createDeletion("item/2"));
    ledger.addBlock(createWrite("item/3", "{\"name\":\"c\"}"));
    ledger.setFirstStateHeight(3);

    replicate(ledger);

    assertThat(select("name, grade FROM shop.items ORDER BY name")).containsExactly("a|2", "c|2");
    assertThat(select("contract FROM wuhollow.pending_loads")).isEmpty();
  }

  @Test
  void recordIsReadAgainOnceAMissingKeyIsBack() throws Exception {
    List<RecordType> types = List.of(ITEMS.withFields(DECIMAL, "price"));
    var ledger = new FakeLedger(types);
    replicate(ledger);
    ledger.setKeyMissing(true);
    ledger.installVersion(1, types, json -> json.replace("45", "null"));
    ledger.addBlock(createWrite("item/1", "{\"price\":45}"));
    replicate(ledger);
    assertThat(select("price FROM shop.items")).containsExactly("null");

    ledger.setKeyMissing(false);
    ledger.installVersion(1, types, json -> json);
    ledger.addBlock();
    replicate(ledger);

    assertThat(select("price FROM shop.items")).containsExactly("45");
    assertThat(select("key FROM wuhollow.incomplete_records")).isEmpty();
  }

  @Test
  void partlyReadablePaymentsOfAnAccountMakeNoPosting() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(
        List.of(
            createTransaction(
                "",
                ByteString.EMPTY,
                List.of(
                    createAddition("account/1", -3L),
                    createAddition("account/1", null),
                    createAddition("account/2", 3L)))));

    replicate(ledger);

    assertThat(select("key, delta FROM shop.postings")).containsExactly("account/2|3");
  }

  @Test
  void reconnectsWhenAStatementGetsNoAnswer() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    replicate(ledger);
    // Only the first insertion gets no answer.
    PostgresServer.executeSql(
        url,
        """
        CREATE SEQUENCE calls;
        CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS
          $$ BEGIN IF nextval('calls') = 1 THEN PERFORM pg_sleep(3600); END IF; RETURN NEW; END $$;
        CREATE TRIGGER stall BEFORE INSERT ON shop.accounts FOR EACH ROW EXECUTE FUNCTION stall()
        """);
    ledger.addBlock(createAddition("account/1", 3L));
    statementTimeout = Duration.ofSeconds(1);

    Future<Long> replicator = startReplicator(ledger, 1);
    waitUntil(() -> messages.stream().anyMatch(message -> message.contains("no answer within")));
    waitUntil(
        () ->
            !select("pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                .isEmpty());

    assertThat(replicator).succeedsWithin(TIMEOUT).isEqualTo(1L);
    assertThat(select("balance FROM shop.accounts")).containsExactly("3");
  }

  @Test
  void waitsWhileTheDatabaseIsReadOnly() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    ledger.addBlock(createAddition("account/1", 3L));
    String alter =
        "ALTER DATABASE "
            + select("current_database()").getFirst()
            + " SET default_transaction_read_only = ";
    PostgresServer.executeSql(url, alter + "on");

    Future<Long> replicator = startReplicator(ledger, 1);
    waitUntil(
        () ->
            replicator.isDone()
                || messages.stream().anyMatch(message -> message.contains("read-only")));
    PostgresServer.executeSql(url, "SET TRANSACTION READ WRITE; " + alter + "off");

    assertThat(replicator).succeedsWithin(TIMEOUT).isEqualTo(1L);
  }

  @Test
  void publicationOfAllTablesAndFreezingWorkWhileItRuns() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    PostgresServer.executeSql(url, "CREATE PUBLICATION everything FOR ALL TABLES");
    ledger.addBlock(createAddition("account/1", 3L));
    Future<Long> replicator = startReplicator(ledger, 2);
    String temporaryTables = "relname FROM pg_class WHERE relpersistence = 't' AND relkind = 'r'";
    waitUntil(() -> replicator.isDone() || !select(temporaryTables).isEmpty());

    waitUntil(() -> select(temporaryTables).isEmpty());
    ledger.addBlock(createAddition("account/1", 4L));

    assertThat(replicator).succeedsWithin(TIMEOUT).isEqualTo(2L);
    assertThat(select("balance FROM shop.accounts")).containsExactly("7");
  }

  @Test
  void refusesAnotherNetworkMemberOrEncoding() throws Exception {
    var ledger = new FakeLedger(List.of(ACCOUNTS));
    replicate(ledger);

    ledger.setOwner(new ReplicaPosition.Owner("network2", 1, "bank1"));
    assertRefused(ledger, "a replica of network network1, not of network2");
    ledger.setOwner(new ReplicaPosition.Owner("network1", 2, "trader1"));
    assertRefused(ledger, "a replica for bank1, not for trader1");
    url = server.createDatabase("ENCODING 'LATIN1'");
    assertRefused(ledger, "has the encoding LATIN1");
    url += "-wrong";
    assertRefused(ledger, "password authentication failed");
  }

  @Test
  void malformedUrlIsRefusedWithoutItsPassword() {
    for (String malformed :
        List.of(
            "postgresql://me:hunter2@127.0.0.1/db",
            "jdbc:postgresql://me:hunter2@127.0.0.1/db",
            "jdbc:postgresql://me:hunter2@127.0.0.1:1/db",
            "jdbc:postgresql://127.0.0.1/db;password=hunter2",
            "jdbc:postgresql://127.0.0.1/db&password=hunter2",
            "jdbc:postgresql://127.0.0.1/db?user=me;password=hunter2",
            "jdbc:postgresql://127.0.0.1/db?password=hunter2%")) {
      assertThatIllegalArgumentException()
          .as(malformed)
          .isThrownBy(() -> new DatabaseAddress(malformed, null))
          .withMessageNotContaining("hunter2");
    }
  }

  /** Applies the change to {@code model}. The ledger adds no delta to a value of another format. */
  private static KeyChange drawChange(Random random, Map<String, String> model) {
    String key = "account/" + random.nextInt(30);
    String balance = model.getOrDefault(key, "0");
    long amount = random.nextInt(200) - 100L;
    int choice = random.nextInt(balance.equals("undecoded") ? 3 : 10);
    if (choice == 0) {
      model.remove(key);
      return createDeletion(key);
    }
    if (choice < 3) {
      model.put(key, choice == 1 ? "undecoded" : Long.toString(amount));
      return createWrite(key, choice == 1 ? null : "{\"balance\":" + amount + "}");
    }
    model.put(
        key,
        choice == 3 || balance.equals("unknown")
            ? "unknown"
            : Long.toString(Long.parseLong(balance) + amount));
    return createAddition(key, choice == 3 ? null : Long.valueOf(amount));
  }

  private static Optional<String> findPosting(
      KeyChange change, Map<String, String> before, Map<String, String> after) {
    if (change.kind() == KeyChange.Kind.ADD) {
      return Optional.ofNullable(change.amount()).map(amount -> change.key() + "|" + amount);
    }
    String oldSum = before.getOrDefault(change.key(), "0");
    String newSum = after.getOrDefault(change.key(), "0");
    return oldSum.startsWith("un") || newSum.startsWith("un") || oldSum.equals(newSum)
        ? Optional.empty()
        : Optional.of(change.key() + "|" + (Long.parseLong(newSum) - Long.parseLong(oldSum)));
  }

  private void assertRefused(FakeLedger ledger, String expectedMessage) {
    assertThatThrownBy(() -> replicate(ledger))
        .isInstanceOf(ReplicaException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining(PostgresServer.PASSWORD);
  }

  private boolean tryReplicate(FakeLedger ledger) throws InterruptedException {
    try {
      replicate(ledger);
      return true;
    } catch (SimulatedCrash _) {
      return false;
    }
  }

  private void replicate(FakeLedger ledger) throws InterruptedException {
    assertThat(createReplicator(ledger, ledger.fetchHeight()).replicate())
        .isEqualTo(ledger.fetchHeight());
  }

  private Future<Long> startReplicator(FakeLedger ledger, long endHeight) {
    var task = new FutureTask<>(createReplicator(ledger, endHeight)::replicate);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private Replicator createReplicator(FakeLedger ledger, long endHeight) {
    return new Replicator(
        ledger,
        new DatabaseAddress(url, null),
        new Replicator.Range(OptionalLong.of(startHeight), endHeight),
        messages::add,
        statementTimeout);
  }

  private List<String> select(String query) throws SQLException {
    return PostgresServer.executeSql(url, "SELECT " + query);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}

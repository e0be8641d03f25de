package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.host.ContractInspector.FormattedRecord;
import org.wuhollow.contract.host.ContractInspector.RecordChange;
import org.wuhollow.contract.host.ContractInspector.RevealedSecret;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.Simulation;

/** Compares a contract's results in the sandbox with those in this JVM. */
class InstalledCodeTest {
  public static final class ReportingContract implements Contract, Indexer, RecordFormatter {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "reporting",
          1,
          "AnyOf(1)",
          List.of(),
          List.of(ContractFunction.ofTransaction("put", _ -> {}, "key")));
    }

    @Override
    public List<Report> getReports() {
      return List.of(new Report("run", List.of("mode"), ReportingContract::runReport));
    }

    @SuppressWarnings("SystemExitOutsideMain")
    private static void runReport(ContractContext context, ReportSource source) {
      Object answer =
          switch (context.getArguments().getText("mode")) {
            case "filter" ->
                source
                    .scanEntries(
                        "row/",
                        key -> !key.equals("row/1"),
                        entry ->
                            context.get(entry.key()).isPresent()
                                && source.getInvariant(entry.key()).intValue() != 3)
                    .stream()
                    .map(StateEntry::key)
                    .toList();
            case "reduce" ->
                source.<List<String>>reduceEntries(
                    "", _ -> true, new ArrayList<>(), (keys, entry) -> keys.add(entry.key()));
            case "page" -> source.selectPage(List.of("a", "b", "c"));
            case "reject_in_filter" ->
                source.scanEntries(
                    "",
                    key -> {
                      throw new ContractRejection("the filter rejects " + key);
                    },
                    _ -> true);
            case "peer_failure" -> source.listRevisions("row/1");
            case "malformed" -> "\"} {";
            default -> {
              System.exit(42);
              yield "";
            }
          };
      context.setReturnValue(("{\"answer\":\"" + answer + "\"}").getBytes(UTF_8));
    }

    @Override
    public Indexer getIndexer() {
      return this;
    }

    @Override
    public List<String> getTermKeyPrefixes() {
      return List.of("row/");
    }

    @Override
    public void addTerms(String key, byte[] value, Consumer<String> terms) {
      IntStream.range(0, value[0]).forEach(index -> terms.accept(key.repeat(50) + index));
    }

    @Override
    public void addTotals(KeyEffect effect, ObjLongConsumer<String> totals) {
      totals.accept(
          effect.function() + (effect.value() == null), effect.replacedInteger().orElse(-1));
    }

    @Override
    public RecordFormatter getRecordFormatter() {
      return this;
    }

    @Override
    public Optional<String> formatValue(
        String key, byte[] value, OrganizationNames names, SecretReader reader) {
      return Optional.of(
          switch (key) {
            case "secret" -> "{\"text\": \"" + reader.findText(value).orElse("?") + "\"}";
            case "member" -> "{\"member\": \"" + names.getName(value[0]) + "\"}";
            default -> new String(value, UTF_8);
          });
    }

    @Override
    public void checkEffects(ContractContext context, CommittedEffects effects) {
      if (!effects.changedKeys().contains(context.getArguments().getText("key"))) {
        throw new ContractRejection("the key is unchanged");
      }
    }
  }

  private static final List<StateEntry> ENTRIES =
      IntStream.range(0, 5)
          .mapToObj(index -> new StateEntry("row/" + index, new byte[] {(byte) index}, List.of(1)))
          .toList();

  private final ReportingContract contract = new ReportingContract();
  private final ReportSource source =
      Reflection.newProxy(
          ReportSource.class, (_, method, arguments) -> answerSource(method.getName(), arguments));
  private InstalledCodeRegistry registry;
  private InstalledCode code;

  @BeforeEach
  void installContract(@TempDir Path directory) throws IOException {
    registry = new InstalledCodeRegistry(ContractJars.createStore(directory));
    code = registry.getCode(ContractJars.installContract(directory, 1, contract));
  }

  @AfterEach
  void stopProcesses() {
    registry.close();
  }

  @Test
  void reportsRunTheirFiltersAndAccumulatorsInTheChild() {
    assertThat(code.getParameterNamesByReport()).isEqualTo(Map.of("run", List.of("mode")));
    assertThat(runInstalled("filter")).isEqualTo("{\"answer\":\"[row/0, row/2, row/4]\"}");
    for (String mode : List.of("filter", "reduce", "page")) {
      assertThat(runInstalled(mode)).isEqualTo(runLocally(mode));
    }
  }

  @Test
  void failedReportLeavesTheNextOneIntact() {
    assertThatThrownBy(() -> runInstalled("reject_in_filter"))
        .isInstanceOf(ContractRejection.class)
        .hasMessage("the filter rejects row/0");
    assertThatThrownBy(() -> runInstalled("peer_failure"))
        .isInstanceOf(UnsupportedOperationException.class);
    assertThatThrownBy(() -> runInstalled("malformed")).hasMessageContaining("no JSON object");
    assertThatThrownBy(() -> runInstalled("exit")).hasMessageContaining("code 42");
    assertThat(runInstalled("page")).isEqualTo(runLocally("page"));
  }

  @Test
  void indexerGivesTheSameOutputAlsoBeyondTheSizeOfAMessage() {
    BatchIndexer local = BatchIndexer.of(contract);
    List<StateEntry> entries = new ArrayList<>(ENTRIES);
    entries.add(new StateEntry("row/throws", new byte[0], List.of()));
    entries.addAll(Collections.nCopies(500, new StateEntry("row/9", new byte[] {64}, List.of())));
    List<Indexer.KeyEffect> effects =
        List.of(
            new Indexer.KeyEffect("put", "a", null, 1, new byte[0], true, OptionalLong.of(7)),
            new Indexer.KeyEffect(
                "put", "b", new byte[1], 0, new byte[0], false, OptionalLong.empty()));

    assertThat(code.getIndexer().getScope()).isEqualTo(local.getScope());
    assertThat(code.getIndexer().indexEntries(entries)).isEqualTo(local.indexEntries(entries));
    assertThat(code.getIndexer().indexEffects(effects)).isEqualTo(local.indexEffects(effects));
  }

  @Test
  void formatterOutputIsOneCompactObjectOrEmpty() {
    List<RecordChange> changes =
        List.of(
            createChange("secret", "known"),
            createChange("secret", "unknown"),
            createChange("member", "\1"),
            createChange("raw", "{\"a\":\n[1.10, 1e400, {}]}"),
            createChange("raw", "{} {}"),
            createChange("raw", "{\"a\":1},\"kind\":\"delete\""),
            createChange("raw", "{\"a\":"),
            createChange("raw", "[]"),
            createChange("member", ""),
            new RecordChange("raw", Optional.empty(), 5));

    List<FormattedRecord> records =
        code.formatRecords(
            changes,
            Map.of(1, "bank"),
            List.of(new RevealedSecret("known".getBytes(UTF_8), "12.5", OptionalLong.of(1_250))));

    assertThat(records.stream().map(FormattedRecord::json))
        .containsExactlyElementsOf(
            Stream.concat(
                    Stream.of(
                        "{\"text\":\"12.5\"}",
                        "{\"text\":\"?\"}",
                        "{\"member\":\"bank\"}",
                        "{\"a\":[1.10,1e400,{}]}"),
                    Collections.nCopies(6, "").stream())
                .toList());
    assertThat(records.get(1).requestedSecrets()).containsExactly("unknown".getBytes(UTF_8));
  }

  @Test
  void effectsCheckRejectsInTheChild() {
    var effects = new CommittedEffects("put", List.of("a"), Set.of(1));
    code.checkEffects(effects, ContractJars.createInvocation("a"), new EchoStateReader());

    assertThatThrownBy(
            () ->
                code.checkEffects(
                    effects, ContractJars.createInvocation("b"), new EchoStateReader()))
        .isInstanceOf(ContractRejection.class)
        .hasMessage("the key is unchanged");
  }

  private String runInstalled(String mode) {
    Invocation invocation = ContractJars.createInvocation(mode);
    return new String(code.runReport("run", invocation, new EchoStateReader(), source), UTF_8);
  }

  private String runLocally(String mode) {
    var function =
        ContractFunction.ofQuery(
            "run", context -> ReportingContract.runReport(context, source), "mode");
    return new String(
        Simulation.run(function, ContractJars.createInvocation(mode), new EchoStateReader())
            .returnValue(),
        UTF_8);
  }

  private static RecordChange createChange(String key, String value) {
    return new RecordChange(key, Optional.of(value.getBytes(UTF_8)), 0);
  }

  @SuppressWarnings("unchecked")
  private static Object answerSource(String methodName, Object[] arguments) {
    return switch (methodName) {
      case "scanEntries" ->
          ENTRIES.stream()
              .filter(entry -> ((Predicate<String>) arguments[1]).test(entry.key()))
              .filter((Predicate<StateEntry>) arguments[2])
              .toList();
      case "reduceEntries" -> {
        ENTRIES.forEach(
            entry -> ((BiConsumer<Object, StateEntry>) arguments[3]).accept(arguments[2], entry));
        yield arguments[2];
      }
      case "getInvariant" -> new BigInteger(((String) arguments[0]).replace("row/", ""));
      case "selectPage" -> ((List<?>) arguments[0]).subList(1, 3);
      default -> throw new UnsupportedOperationException(methodName);
    };
  }
}

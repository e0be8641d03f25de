package org.example.notes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.ReportSource;

/** Finds and counts notes by the words of their text that start with {@code #}. */
final class NoteTags implements Indexer {
  private static final Pattern TAG = Pattern.compile("#(\\w{1,64})");
  private static final int MAX_TAGS_PER_NOTE = 64;

  @Override
  public List<String> getTermKeyPrefixes() {
    return List.of("note/");
  }

  @Override
  public void addTerms(String key, byte[] value, Consumer<String> terms) {
    streamTerms(value).forEach(terms);
  }

  @Override
  public List<String> getInvariantKeyPrefixes() {
    return List.of("note/");
  }

  @Override
  public void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
    streamTerms(entry.value()).forEach(term -> sums.accept(term, 1));
  }

  /** Returns one page of notes, and the number of notes on all pages. */
  static void listTaggedNotes(ContractContext context, ReportSource source) {
    String term = createTerm(context.getArguments().getText("tag"));
    OrganizationNames names =
        id -> context.findOrganization(id).map(Organization::name).orElse("former member " + id);
    var formatter = new NoteFormatter();
    String rows =
        source.findEntries(term, candidate -> true, entry -> true).stream()
            .flatMap(entry -> formatter.formatValue(entry.key(), entry.value(), names).stream())
            .collect(joining(","));
    context.setReturnValue(
        "{\"count\":%s,\"rows\":[%s]}".formatted(source.getInvariant(term), rows).getBytes(UTF_8));
  }

  private static Stream<String> streamTerms(byte[] text) {
    return TAG.matcher(new String(text, UTF_8))
        .results()
        .map(match -> createTerm(match.group(1)))
        .distinct()
        .limit(MAX_TAGS_PER_NOTE);
  }

  /** The slash keeps the term of one tag from being a prefix of another's. */
  private static String createTerm(String tag) {
    return tag + "/";
  }
}

package org.example.notes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;

/** Notes that an organization writes once and every member can read. */
public final class NoteContract implements Contract {
  private static final int MAX_ID_BYTES = 32;
  private static final int MAX_TEXT_BYTES = 1000;

  @Override
  public ContractDescriptor getDescriptor() {
    return new ContractDescriptor(
        "notes",
        1,
        "AnyOf(2)",
        // No change of note/7/x is valid without the endorsement of organization 7.
        List.of(GuardRule.of("note", 1)),
        List.of(
            ContractFunction.ofTransaction("add_note", NoteContract::addNote, "id", "text"),
            ContractFunction.ofQuery("get_note", NoteContract::getNote, "author", "id")));
  }

  @Override
  public List<Report> getReports() {
    return List.of(new Report("tagged_notes", List.of("tag"), NoteTags::listTaggedNotes));
  }

  @Override
  public Indexer getIndexer() {
    return new NoteTags();
  }

  @Override
  public RecordFormatter getRecordFormatter() {
    return new NoteFormatter();
  }

  @Override
  public void checkEffects(ContractContext context, CommittedEffects effects) {
    String key = createKey(context, context.getCaller().organization().id());
    if (!effects.changedKeys().equals(List.of(key))) {
      throw new ContractRejection("it must change " + key + " and no other key");
    }
  }

  private static void addNote(ContractContext context) {
    String key = createKey(context, context.getCaller().organization().id());
    if (context.get(key).isPresent()) {
      throw new ContractRejection(
          "note " + context.getArguments().getText("id") + " already exists");
    }
    context.put(key, context.getArguments().getText("text", MAX_TEXT_BYTES).getBytes(UTF_8));
  }

  private static void getNote(ContractContext context) {
    String author = context.getArguments().getText("author");
    int authorId =
        context
            .findOrganization(author)
            .orElseThrow(() -> new ContractRejection("no organization is named " + author))
            .id();
    byte[] text =
        context
            .get(createKey(context, authorId))
            .orElseThrow(() -> new ContractRejection(author + " has no note with this id"))
            .value();
    context.setReturnValue(
        ("{\"text\":" + NoteFormatter.quoteJson(new String(text, UTF_8)) + "}").getBytes(UTF_8));
  }

  private static String createKey(ContractContext context, int authorId) {
    return "note/" + authorId + "/" + context.getArguments().getText("id", MAX_ID_BYTES);
  }
}

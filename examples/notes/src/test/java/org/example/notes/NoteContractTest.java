package org.example.notes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.testing.ContractHarness;

class NoteContractTest {
  private final ContractHarness harness = new ContractHarness(new NoteContract());
  private final Caller elevator = harness.addOrganization("elevator");
  private final Caller bank = harness.addOrganization("bank");

  @Test
  void requiresEndorsementOfAuthor() {
    ContractHarness.Outcome outcome = harness.invoke(elevator, "add_note", "id=1", "text=Full");

    assertThat(outcome.requiredEndorsers()).containsExactly("elevator");
  }

  @Test
  void returnsNoteAsJson() {
    harness.invoke(elevator, "add_note", "id=1", "text=Bin \"4\"");

    assertThat(harness.query(bank, "get_note", "author=elevator", "id=1"))
        .isEqualTo("{\"text\":\"Bin \\u00224\\u0022\"}");
  }

  @Test
  void indexesEachTagOnce() {
    harness.invoke(elevator, "add_note", "id=1", "text=#wet corn in #bin4, very #wet");

    List<BatchIndexer.IndexedEntry> indexed =
        BatchIndexer.of(new NoteTags()).indexEntries(harness.listEntries());

    assertThat(indexed.getFirst().terms()).containsExactly("wet/", "bin4/");
  }

  @Test
  void rejectsDuplicateId() {
    harness.invoke(elevator, "add_note", "id=1", "text=Full");

    assertThatThrownBy(() -> harness.invoke(elevator, "add_note", "id=1", "text=Empty"))
        .isInstanceOf(ContractRejection.class)
        .hasMessage("note 1 already exists");
  }
}

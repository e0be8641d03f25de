package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import org.wuhollow.contract.Caller;

/** Reads the fields of reports, and creates loans and credits. */
abstract class ReportTestBase extends GrainTestBase {
  static final String JUNE = "2030-06-01T00:00:00Z";

  /** Returns each value of the string field {@code name} in the answer, at any depth. */
  List<String> listValues(Caller caller, String command, String name) {
    return Pattern.compile('"' + name + "\":\"([^\"]*)")
        .matcher(runReport(caller, command))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  void assertReport(Caller caller, String command, String... fields) {
    assertThat(runReport(caller, command)).contains(formatFields(fields));
  }

  /** Issues receipt {@code serial} to seller, and requests a loan from bank against it. */
  void requestLoan(String name, int serial, String commodity, String terms) {
    issueReceipt(serial, commodity, "1000");
    invoke(
        seller,
        "request_loan bank=bank account=main loan="
            + name
            + " receipts=elevator/"
            + serial
            + " "
            + terms);
  }

  void openLoan(String name, int serial, String commodity, String terms) {
    requestLoan(name, serial, commodity, terms);
    invoke(bank, "open_loan borrower=seller bank_account=main loan=" + name);
  }

  void requestCredit(String name, String expiry) {
    invoke(
        buyer,
        "request_credit bank=bank beneficiary=seller amount=7 commodity=corn quantity=280000 account=main credit="
            + name
            + " expires="
            + expiry);
  }
}

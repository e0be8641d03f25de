package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.Statement;

/**
 * Refuses or corrects the report statements that correct peers of releases up to 0.2.0 could sign
 * falsely.
 */
final class LegacyStatements {
  private static final Set<String> REPORTS_WITH_CALLER_DEFAULT =
      Set.of(
          "accounts",
          "loans",
          "credits",
          "shipments",
          "corrections",
          "reversals",
          "correspondents");
  private static final Set<String> REPORTS_OVER_ALL_MEMBERS = Set.of("accounts", "search");

  /** Matches only a field's name, since a quotation mark inside a JSON string is escaped. */
  private static final Pattern MEMO_FIELD = Pattern.compile("(?<=[{,])\"memo\":");

  private LegacyStatements() {}

  /** Those releases gave a holder's text of grain version 1 as the warehouse's {@code memo}. */
  static Statement renameUnattributedMemos(
      Statement statement, List<NetworkConfiguration> configurations) {
    if (!statement.getReport().getCall().getContract().equals("grain")
        || configurations.stream()
            .map(configuration -> configuration.findContract("grain"))
            .noneMatch(contract -> contract != null && contract.getVersion() == 1)) {
      return statement;
    }
    String json =
        MEMO_FIELD
            .matcher(statement.getReport().getValue().toStringUtf8())
            .replaceAll("\"legacy_memo\":");
    return statement.toBuilder()
        .setReport(statement.getReport().toBuilder().setValue(ByteString.copyFromUtf8(json)))
        .build();
  }

  /** {@code configurations} are all those of the network up to the statement's. */
  static void checkReport(ReportCall call, List<NetworkConfiguration> configurations) {
    if (!call.getContract().equals("grain")) {
      return;
    }
    if (REPORTS_WITH_CALLER_DEFAULT.contains(call.getReport())
        && call.getArgumentsList().stream()
            .noneMatch(argument -> argument.getName().equals("party"))) {
      throw new MalformedDataException(
          "an earlier release attested "
              + call.getReport()
              + " without the argument party, and so without its rows; export it again");
    }
    NetworkConfiguration last = configurations.getLast();
    if (REPORTS_OVER_ALL_MEMBERS.contains(call.getReport())
        && configurations.stream()
            .flatMap(configuration -> configuration.getOrganizations().stream())
            .map(Organization::getId)
            .anyMatch(id -> last.findOrganization(id) == null)) {
      throw new MalformedDataException(
          "an earlier release attested "
              + call.getReport()
              + " without the records of former members; export it again");
    }
  }
}

package org.wuhollow.client.reader;

import java.util.List;
import java.util.Set;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.ReportCall;

/** Refuses the report statements that correct peers of releases up to 0.2.0 could sign falsely. */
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

  private LegacyStatements() {}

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

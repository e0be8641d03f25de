package org.wuhollow.peer.report;

import java.util.List;
import org.wuhollow.core.secret.Keyring;

/** The secrets of a member without keys, for reports that read no balance. */
final class TestSecrets {
  static final ReportSecrets NONE =
      new ReportSecrets(
          new Keyring(1, List.of()),
          height -> {
            throw new AssertionError("the report reads a balance at height " + height);
          });

  private TestSecrets() {}
}

package org.wuhollow.audit.grain;

import java.util.List;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.GuardRule;

/** Identifies the grain code of a definition. A JAR can hold old code under any version number. */
public final class GrainVersions {
  private GrainVersions() {}

  /** Version 2 added the guard rule of adjustments, and no upgrade can remove a rule. */
  public static boolean isVersionOne(ContractDefinition grain) {
    List<String> keyTypes = grain.getGuardRulesList().stream().map(GuardRule::getKeyType).toList();
    return grain.getVersion() == 1
        || (keyTypes.contains("balance") && !keyTypes.contains("adjustment"));
  }
}

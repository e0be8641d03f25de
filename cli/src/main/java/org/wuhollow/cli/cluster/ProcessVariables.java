package org.wuhollow.cli.cluster;

import java.util.Set;
import org.wuhollow.node.SettingVariables;
import org.wuhollow.transport.AddressOverrides;

/** Distinguishes the variables of one node or gateway from those that any process can have. */
public final class ProcessVariables {
  private static final Set<String> COMMON_NAMES =
      Set.of(
          AddressOverrides.VARIABLE,
          "WUHOLLOW_PKCS11_PIN",
          "WUHOLLOW_LOG_LEVEL",
          "WUHOLLOW_JAVA_OPTIONS",
          "WUHOLLOW_NODE_JAVA_OPTIONS",
          "WUHOLLOW_GATEWAY_JAVA_OPTIONS",
          // The options of bin/test.
          "WUHOLLOW_REQUIRE_ALL_CHECKS",
          "WUHOLLOW_CHROMIUM",
          "WUHOLLOW_BROWSER_TIMEOUT_MS");

  private ProcessVariables() {}

  public static boolean isSpecificToProgram(String name) {
    return name.startsWith(SettingVariables.PREFIX) && !COMMON_NAMES.contains(name);
  }

  /** All children would otherwise get the same port or directory. */
  static void removeSpecificVariables(ProcessBuilder child) {
    child.environment().keySet().removeIf(ProcessVariables::isSpecificToProgram);
  }
}

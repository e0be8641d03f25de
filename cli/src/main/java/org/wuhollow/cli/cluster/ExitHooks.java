package org.wuhollow.cli.cluster;

/** Shutdown hooks that apply only for a part of a command. */
public final class ExitHooks {
  private ExitHooks() {}

  public static void removeHook(Thread exitHook) {
    try {
      Runtime.getRuntime().removeShutdownHook(exitHook);
    } catch (IllegalStateException _) {
      // The JVM is exiting, and runs the hook.
    }
  }
}

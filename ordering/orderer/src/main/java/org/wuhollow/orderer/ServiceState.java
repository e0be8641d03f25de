package org.wuhollow.orderer;

/**
 * Whether the orderer admits bundles. It is independent of the {@link EpochState}, so that bundles
 * wait in the queue during a change of epoch.
 *
 * <pre>
 * STARTING -> SERVING   it is current for the first time
 * SERVING  -> LAGGING   a correct orderer has been ahead of it for too long
 * LAGGING  -> SERVING   it has caught up
 * any      -> STOPPING  the process is asked to stop
 * </pre>
 */
enum ServiceState {
  STARTING,
  SERVING,
  LAGGING,
  STOPPING;

  ServiceState applyProgress(boolean isCurrent, boolean isLagging) {
    return switch (this) {
      case STARTING -> isCurrent ? SERVING : STARTING;
      case SERVING, LAGGING -> isLagging ? LAGGING : SERVING;
      case STOPPING -> STOPPING;
    };
  }
}

package org.wuhollow.node;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.transport.Transport;

/** Warns in the log and in the status before a node's TLS certificate expires. */
final class CertificateMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateMonitor.class);
  private static final Duration LOG_INTERVAL = Duration.ofHours(6);

  private final Transport transport;
  private final Thread thread;

  CertificateMonitor(Transport transport) {
    this.transport = transport;
    this.thread = Thread.ofVirtual().name("certificate-monitor").unstarted(this::logWarnings);
  }

  void start() {
    thread.start();
  }

  NodeStatus addDetails(NodeStatus status) {
    Map<String, Object> details = new LinkedHashMap<>(status.details());
    transport.findExpiryWarning().ifPresent(warning -> details.put("certificate_warning", warning));
    return new NodeStatus(
        status.isReady(), status.height(), status.commitHash(), status.isLeader(), details);
  }

  private void logWarnings() {
    try {
      while (true) {
        transport.findExpiryWarning().ifPresent(LOG::warn);
        Thread.sleep(LOG_INTERVAL);
      }
    } catch (InterruptedException e) {
      // The node is stopping.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}

package org.wuhollow.cli.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.orderer.node.OrdererNode;
import picocli.CommandLine.Command;

@Command(name = "orderer", description = "Runs one orderer in the foreground.")
final class OrdererCommand extends NodeCommand {
  /** Above the live data of a busy orderer, so that the collector does not run continuously. */
  private static final long MIN_SOFT_MAX_HEAP_BYTES = 768L << 20;

  OrdererCommand() {
    super(NodeRole.ORDERER);
  }

  @Override
  AutoCloseable startNode(NodeContext context) throws IOException {
    reserveHeapHeadroom();
    return OrdererNode.start(context);
  }

  /** ZGC can otherwise start a cycle with 5% of the heap free, and allocations then stall. */
  private static void reserveHeapHeadroom() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    if (maxHeapBytes > MIN_SOFT_MAX_HEAP_BYTES
        && Boolean.parseBoolean(options.getVMOption("UseZGC").getValue())
        && options.getVMOption("SoftMaxHeapSize").getOrigin() == VMOption.Origin.ERGONOMIC) {
      options.setVMOption(
          "SoftMaxHeapSize", Long.toString(Math.max(MIN_SOFT_MAX_HEAP_BYTES, maxHeapBytes / 2)));
    }
  }
}

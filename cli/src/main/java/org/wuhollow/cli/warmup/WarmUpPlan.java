package org.wuhollow.cli.warmup;

import java.util.List;
import java.util.stream.Stream;

/** The scratch network and the load that suit one kind of process. */
public enum WarmUpPlan {
  // An exclusion lasts until the process ends, and a peer's collector runs the client's code.
  PEER(3, 1, 1_500, 400, "bench orderer consensus"),
  ORDERER(4, 4, 400, 0, "bench client peer contract grain"),
  GATEWAY(3, 1, 1_000, 400, "bench orderer consensus peer contract grain"),
  SDK_GENERATOR(3, 1, 1_000, 400, "orderer consensus peer"),
  HTTP_GENERATOR(3, 1, 1_000, 400, "client gateway orderer consensus peer");

  final int organizationCount;
  final int ordererCount;
  final int writeRate;
  final int pointReadRate;
  private final String unusedPackages;

  WarmUpPlan(
      int organizationCount,
      int ordererCount,
      int writeRate,
      int pointReadRate,
      String unusedPackages) {
    this.organizationCount = organizationCount;
    this.ordererCount = ordererCount;
    this.writeRate = writeRate;
    this.pointReadRate = pointReadRate;
    this.unusedPackages = unusedPackages;
  }

  boolean hasGateways() {
    return this == GATEWAY || this == HTTP_GENERATOR;
  }

  /** Returns HotSpot's patterns for the methods that only the scratch network runs often. */
  List<String> listUnusedMethodPatterns() {
    return Stream.concat(
            this == GATEWAY ? Stream.of("jdk/internal/net/http") : Stream.<String>empty(),
            Stream.of(unusedPackages.split(" ")).map(name -> "org/wuhollow/" + name))
        .map(path -> path + "/*.*")
        .toList();
  }
}

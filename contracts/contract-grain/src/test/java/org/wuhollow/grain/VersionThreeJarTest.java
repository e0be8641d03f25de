package org.wuhollow.grain;

/** A network of release 0.3.0 runs that release's JAR until its activation. */
final class VersionThreeJarTest extends PreviousReleaseTest {
  @Override
  int getVersion() {
    return 3;
  }

  @Override
  String getDisputeFunction() {
    return "tender_repayment";
  }
}

package org.wuhollow.bench.report;

import java.util.List;

/**
 * Identifies a run, or the part of it that some organizations carried.
 *
 * @param workloadDigest equal for equal workloads, after scaling
 * @param measuredS the time spent in phases that are not warm-up
 */
public record RunDescription(
    String networkId,
    String workload,
    String workloadDigest,
    double rateScale,
    double timeScale,
    long preloadedKeys,
    long startTimeMs,
    double measuredS,
    int sdkInstances,
    boolean interrupted,
    int networkOrganizations,
    List<String> organizations) {}

package org.wuhollow.bench.monitor;

import java.net.URI;

/** Where a peer serves its Prometheus metrics. */
public record PeerEndpoint(String name, URI metricsUrl) {}

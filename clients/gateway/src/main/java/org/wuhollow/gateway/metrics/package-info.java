/** Readiness, Prometheus metrics, and throughput and latency per second for the console. */
package org.wuhollow.gateway.metrics;

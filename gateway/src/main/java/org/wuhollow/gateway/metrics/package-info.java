/** Throughput and latency per second, for the console. */
package org.wuhollow.gateway.metrics;

/** Samples the peers' metrics during a run. */
package org.wuhollow.bench.monitor;

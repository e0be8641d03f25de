/** The initial state that a workload needs, derived from a seed. */
package org.wuhollow.bench.preload;

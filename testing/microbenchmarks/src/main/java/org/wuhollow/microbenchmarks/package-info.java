/** JMH benchmarks that need only public interfaces. */
package org.wuhollow.microbenchmarks;

/** The benchmark: an open-loop load generator for the grain contract, and its report. */
package org.wuhollow.bench;

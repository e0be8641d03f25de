/** The workload file: its fields, defaults and ranges. */
package org.wuhollow.bench.workload;

/** Mergeable statistics of a run, and their JSON, HTML and SVG forms. */
package org.wuhollow.bench.report;

/** Seeded random distributions and arrival schedules. */
package org.wuhollow.bench.sampling;

/** Runs a seeded schedule of faults on a local cluster under load, and checks the promises. */
package org.wuhollow.chaos;

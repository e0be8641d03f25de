/** Runs real orderers in simulated time, for the tests of several modules. Never shipped. */
package org.wuhollow.simulation;

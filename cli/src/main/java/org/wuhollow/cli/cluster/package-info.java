/** Runs the nodes of a cluster directory as processes on this machine. */
package org.wuhollow.cli.cluster;

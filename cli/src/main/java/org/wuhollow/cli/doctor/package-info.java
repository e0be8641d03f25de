/** Diagnoses a node's or an organization's directory, and the network as seen from it. */
package org.wuhollow.cli.doctor;

/** Serves reports, references and attestations, on threads of their own. */
package org.wuhollow.peer.report;

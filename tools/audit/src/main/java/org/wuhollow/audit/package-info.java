/**
 * Re-validates stored ledgers and compares peers. This module is a deliberate second implementation
 * of the format and validity documents: it shares no code with the peer, so a bug in either shows
 * as a disagreement.
 */
package org.wuhollow.audit;

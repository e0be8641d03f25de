/**
 * The permanent index of the references that this peer's organization has used. Only endorsement
 * reads it: no validity flag depends on it.
 */
package org.wuhollow.peer.reference;

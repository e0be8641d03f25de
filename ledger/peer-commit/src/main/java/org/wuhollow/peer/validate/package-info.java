/**
 * Gives each transaction of an ordered block its validity flag and computes the block's changes.
 */
package org.wuhollow.peer.validate;

/**
 * The protocol's messages, their encoding and their validation. Nothing here depends on a replica's
 * state.
 */
package org.wuhollow.consensus.bft.message;

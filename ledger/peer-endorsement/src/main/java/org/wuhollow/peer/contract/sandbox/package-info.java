/** Confines the process of an installed contract, with Linux features that need no privileges. */
package org.wuhollow.peer.contract.sandbox;

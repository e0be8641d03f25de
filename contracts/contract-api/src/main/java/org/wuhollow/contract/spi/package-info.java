/**
 * The semantics of transaction simulation, shared by the peer and the test harness. Contracts do
 * not use this package.
 */
package org.wuhollow.contract.spi;

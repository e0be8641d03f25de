/** An in-memory ledger for the unit tests of a contract. */
package org.wuhollow.contract.testing;

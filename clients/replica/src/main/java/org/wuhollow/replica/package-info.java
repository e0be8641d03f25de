/** Keeps typed PostgreSQL tables in step with the ledger. It knows no particular contract. */
package org.wuhollow.replica;

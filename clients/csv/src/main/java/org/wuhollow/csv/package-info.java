/** Imports the grain contract's receipts from CSV files, and exports its reports to them. */
package org.wuhollow.csv;

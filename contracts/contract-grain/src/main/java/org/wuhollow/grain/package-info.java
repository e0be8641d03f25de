/** The grain contract: warehouse receipts, cash settlement, shipping and trade finance. */
package org.wuhollow.grain;

/**
 * The keys and values of the grain contract. Weights are thousandths of the site's unit, and money
 * is in minor currency units. Enum constants are stored by ordinal, so new ones are only appended.
 */
package org.wuhollow.grain.model;

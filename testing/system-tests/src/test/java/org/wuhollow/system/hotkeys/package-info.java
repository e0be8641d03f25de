/**
 * Compares ways to update hot balances. Run it with {@code tools/bench/scripts/compare-hot-keys}.
 */
package org.wuhollow.system.hotkeys;

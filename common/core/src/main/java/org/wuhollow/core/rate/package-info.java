/** Rate estimates. The caller supplies the time. */
package org.wuhollow.core.rate;

/** Values that are encrypted for the members that may read them, and the keys that open them. */
package org.wuhollow.core.secret;

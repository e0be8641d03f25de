/** Primitives of the compact binary encoding. */
package org.wuhollow.core.codec;

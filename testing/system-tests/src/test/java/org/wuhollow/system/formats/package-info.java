/** Data directories that earlier releases wrote, and the tests that every release reads them. */
package org.wuhollow.system.formats;

/** Tests that run the previous release, built from the repository's history, beside this one. */
package org.wuhollow.system.upgrade;

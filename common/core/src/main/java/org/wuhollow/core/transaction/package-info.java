/** Proposals, results, bundles and endorsements, and their encodings. */
package org.wuhollow.core.transaction;

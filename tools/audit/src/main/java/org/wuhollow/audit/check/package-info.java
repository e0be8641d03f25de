/** What all checks of an audit share: their callbacks, their queue and their findings. */
package org.wuhollow.audit.check;

/** An orderer process that deviates from the protocol on request. Test code only. */
package org.wuhollow.system.faulty;

/** The network configuration, its update rule, endorsement policies and guard rules. */
package org.wuhollow.core.config;

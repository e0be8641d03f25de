/** The interfaces through which the generic checks use the model of a contract. */
package org.wuhollow.audit.model;

package org.wuhollow.grain;

import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.SecretReader;

/** What one member needs to show a record: the organizations' names, and its own secrets. */
interface MemberView extends OrganizationNames {
  SecretReader getSecretReader();
}

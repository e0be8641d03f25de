# A party filter skipped the records that it could not decode

**Found by** a tester, which is a model.

**Symptom.** While its peer lacked a JAR, `events --party` passed a matching transaction without a message. A replica put such keys in `_undecoded` for good.

**Cause.** An undecoded record named no party, whatever the reason.

**Fix.** A record whose JAR is missing is marked. A party filter, the replica and a read of the state wait for it, and a stream decodes its segment again every second.
A record that can never be decoded matches every party. Unfiltered streams still deliver `value_base64`, since a member need not install every contract.

**Cost.** A party filter without `--contract` stands still at a member that never installs an approved contract, and says so.

**Tests.** `ScriptedFormatterTest`.

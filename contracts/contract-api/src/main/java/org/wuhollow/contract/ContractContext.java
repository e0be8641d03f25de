package org.wuhollow.contract;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One invocation's view of the ledger: a snapshot plus the invocation's own changes.
 *
 * <p>Keys have 1 to 512 bytes of UTF-8 and are ordered by those bytes. A transaction is valid only
 * if everything that it read is unchanged when it commits. A query may not call the methods that
 * change state, require an organization or emit an event.
 */
public interface ContractContext {
  Caller getCaller();

  Arguments getArguments();

  Secrets getSecrets();

  Optional<Organization> findOrganization(String name);

  Optional<Organization> findOrganization(int id);

  /** Returns the members in ascending order of ID. */
  List<Organization> listOrganizations();

  /**
   * Returns the organizations that have left, in ascending order of ID, with their last names and
   * roles. Their records remain, and another organization can have taken a name since.
   */
  List<Organization> listFormerOrganizations();

  /** Returns whether the members have suspended this one. */
  boolean isSuspended(int organizationId);

  /** Returns the limits that the members have set for agreements. */
  MinimumPeriods getMinimumPeriods();

  /** Returns the table of commodities that the members govern, retired ones included. */
  List<CommodityDefinition> listCommodities();

  /** Returns the time that the caller states. Endorsers accept a skew of five minutes. */
  long getTimestampMs();

  byte[] getTransactionId();

  Optional<StateEntry> get(String key);

  /**
   * Returns whether the key has an {@linkplain IntegerValues integer value} of at least {@code
   * threshold}. A concurrent change of an integer conflicts only if it changes the answer, unless
   * this invocation has already changed the key.
   */
  boolean isAtLeast(String key, long threshold);

  /**
   * Returns the first {@code rowLimit} entries from {@code startKey} up to but excluding {@code
   * endKey}. An empty {@code endKey} is the end of the contract's keys.
   */
  List<StateEntry> scan(String startKey, String endKey, int rowLimit);

  /**
   * Returns look-ups that are neither stored nor validated, and so conflict with nothing. Use them
   * only for facts that no transaction can make false, such as the existence of a key that is never
   * deleted, or whose change before the commit is harmless.
   */
  SnapshotKeys getSnapshotKeys();

  /** Writes a value and keeps the key's stored guards. */
  void put(String key, byte[] value);

  /**
   * Writes a value and replaces the key's stored guards. Old and new guards must endorse, unless
   * {@link GuardRule#MAJORITY_ID} is among the old ones and a majority endorses. A majority
   * replaces the new guards only if that ID is among them too.
   */
  void put(String key, byte[] value, Collection<Integer> guards);

  /** Deletes a value and its stored guards. */
  void delete(String key);

  /**
   * Adds to an {@linkplain IntegerValues integer value} without reading it, so concurrent additions
   * do not conflict. The transaction is invalid if, when it commits, the key is absent or the sum
   * is outside the inclusive bounds. From rules version 5, the SDK then executes the function
   * again.
   *
   * @throws DeltaRejection if that is already so in the snapshot
   */
  void add(String key, long amount, long minimum, long maximum);

  /** Makes the transaction valid only with this organization's endorsement. */
  void requireOrganization(int organizationId);

  /**
   * Makes the transaction valid only in a block whose time is within the inclusive bounds; 0 and
   * {@link Long#MAX_VALUE} leave a side open. Several calls intersect. Use it for every deadline,
   * after a check of {@link #getTimestampMs}: a caller can submit its endorsements later. A
   * rejection after the call is recorded only in a block whose time is, like the timestamp, before,
   * within or after the bounds of each call.
   *
   * @throws IllegalArgumentException if no time satisfies all calls
   */
  void requireBlockTime(long notBeforeMs, long notAfterMs);

  /**
   * Runs a function of another contract within this invocation, under that contract's policy and
   * guards. If it fails, so does the whole transaction, even if the caller catches the rejection. A
   * query may call only queries, and no call may return to a contract that is running.
   *
   * <p>A transaction that asks for {@link #getCaller} runs only under a <i>permit</i>: a call that
   * the caller signed with the operation. It serves once. Each of {@code arguments} must be the
   * permit's, or be {@code *} there, and the permit supplies the others, such as all secret ones. A
   * query that a transaction calls reveals no secret.
   */
  CallResult callContract(String contract, String function, Map<String, String> arguments);

  void emitEvent(String name, byte[] payload);

  /** Sets what the caller receives. A query returns UTF-8 JSON; a transaction's value is stored. */
  void setReturnValue(byte[] value);
}

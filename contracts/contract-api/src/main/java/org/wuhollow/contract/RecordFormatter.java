package org.wuhollow.contract;

import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * Decodes a contract's changes for display, without any state. Keys exclude the contract ID's byte.
 * Each method returns nothing for a key or value that it cannot decode.
 */
public interface RecordFormatter {
  /** Decodes nothing. */
  RecordFormatter NONE = new RecordFormatter() {};

  /**
   * Returns the formatter of the contract on the class path that has this name, or {@link #NONE}.
   */
  static RecordFormatter load(String contractName) {
    // The thread's class loader can be one that lacks the application's libraries.
    for (Contract contract : ServiceLoader.load(Contract.class, Contract.class.getClassLoader())) {
      if (contract.getDescriptor().name().equals(contractName)) {
        return contract.getRecordFormatter();
      }
    }
    return NONE;
  }

  /** Declares the fields of the JSON objects, for replicas and event filters. */
  default List<RecordType> listRecordTypes() {
    return List.of();
  }

  /** Returns the record as a JSON object. */
  default Optional<String> formatValue(String key, byte[] value, OrganizationNames names) {
    return Optional.empty();
  }

  /**
   * Returns the record as a JSON object, with the secrets that {@code reader} reveals. It must ask
   * for each of them even if {@code reader} knows none, since a first call finds out which to
   * reveal.
   */
  default Optional<String> formatValue(
      String key, byte[] value, OrganizationNames names, SecretReader reader) {
    return formatValue(key, value, names);
  }

  /**
   * Returns a JSON object that names the record, and has {@code delta} in the units of arguments.
   */
  default Optional<String> formatDelta(String key, long amount, OrganizationNames names) {
    return Optional.empty();
  }

  /**
   * Returns whether the key is an account that {@code organizationId} holds for {@code customer}. A
   * peer shows its payments to the identities that are {@linkplain Caller#findCustomer confined} to
   * that customer.
   */
  default boolean isCustomerAccount(String key, int organizationId, String customer) {
    return false;
  }

  /** Returns the message for a delta of {@code amount} that would leave its bounds. */
  default Optional<String> describeBoundsViolation(
      String key, long amount, OrganizationNames names) {
    return Optional.empty();
  }
}

package org.wuhollow.peer.contract;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.core.codec.Hex;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/** Lets an organization's admin enroll and revoke its client identities. */
public final class IdentityContract implements Contract {
  /** Endorsers accept no larger record of an identity. */
  public static final int MAX_RECORD_BYTES = 2_048;

  private static final Pattern ROLE = Pattern.compile("[a-z][a-z0-9_-]{0,31}");
  private static final Pattern CUSTOMER_ROLE =
      Pattern.compile(Caller.CUSTOMER_ROLE_PREFIX + "[A-Za-z0-9._-]{1,32}");
  private static final int MAX_ROLES_BYTES = 512;
  private static final int MAX_PAGE_ROWS = 1_000;
  private static final int KEY_PREFIX_BYTES = 8;

  /** Keeps a record within the 2 KiB that endorsers accept. */
  private static final int MAX_REVOKED_KEY_COUNT = 100;

  private final ContractDefinition definition;

  /** Creates the newest version. */
  public IdentityContract() {
    this(ConfigurationDefaults.IDENTITY_CONTRACT_VERSION_2);
  }

  IdentityContract(ContractDefinition definition) {
    this.definition = definition;
  }

  @Override
  public ContractDescriptor getDescriptor() {
    return new ContractDescriptor(
        definition.getName(),
        definition.getVersion(),
        PolicyText.format(definition.getPolicy(), List.of()),
        definition.getGuardRulesList().stream()
            .map(rule -> new GuardRule(rule.getKeyType(), rule.getOrganizationSegmentsList()))
            .toList(),
        definition.getFunctionsList().stream().map(IdentityContract::bindFunction).toList());
  }

  private static ContractFunction bindFunction(FunctionDefinition function) {
    ContractFunction.Handler handler =
        switch (function.getName()) {
          case "enroll" -> IdentityContract::enrollIdentity;
          case "revoke" -> IdentityContract::revokeIdentity;
          case "get_identity" -> IdentityContract::getIdentity;
          case "list_identities" -> IdentityContract::listIdentities;
          case "request_approval", "get_approval", "list_approvals" ->
              IdentityContract::rejectForeignApproval;
          default -> throw new IllegalStateException("no handler for " + function.getName());
        };
    return new ContractFunction(
            function.getName(), function.getParameterNamesList(), function.getIsQuery(), handler)
        .withSecretParameters(
            function.getSecretParametersList().stream()
                .map(function::getParameterNames)
                .toArray(String[]::new));
  }

  /** A peer of the caller's member runs its own implementation, which has that member's keys. */
  private static void rejectForeignApproval(ContractContext context) {
    throw new ContractRejection(
        "only a peer of " + context.getCaller().organization().name() + " handles its approvals");
  }

  private static void enrollIdentity(ContractContext context) {
    String key = getManagedKey(context);
    ByteString publicKey = parsePublicKey(context.getArguments().getText("public_key"));
    Optional<ClientRecord> existing = context.get(key).map(IdentityContract::decodeRecord);
    if (existing.isPresent()
        && !existing.get().getIsRevoked()
        && !existing.get().getPublicKey().equals(publicKey)) {
      throw new ContractRejection(
          "identity " + getName(key) + " is enrolled with another key; revoke it first");
    }
    List<ByteString> revokedKeyPrefixes =
        existing.map(IdentityContract::listRevokedKeyPrefixes).orElse(List.of());
    if (revokedKeyPrefixes.size() > MAX_REVOKED_KEY_COUNT) {
      throw new ContractRejection(
          "identity "
              + getName(key)
              + " has over "
              + MAX_REVOKED_KEY_COUNT
              + " revoked keys; enroll another name");
    }
    if (revokedKeyPrefixes.stream().anyMatch(publicKey::startsWith)) {
      throw new ContractRejection(
          "this key of identity %1$s is revoked; enroll a new one, which the command generates once identities/%1$s.key is deleted"
              .formatted(getName(key)));
    }
    List<String> roles = parseRoles(context);
    // An identity can read the secrets of all transactions that were sent under its name.
    if (existing.isPresent()
        && !Caller.findCustomer(existing.get().getRolesList()).equals(Caller.findCustomer(roles))) {
      throw new ContractRejection(
          "identity "
              + getName(key)
              + " was enrolled for "
              + Caller.findCustomer(existing.get().getRolesList())
                  .map(customer -> "customer " + customer)
                  .orElse("no customer")
              + ", which never changes; enroll another name");
    }
    byte[] record =
        ClientRecord.newBuilder()
            .setPublicKey(publicKey)
            .addAllRoles(roles)
            .addAllRevokedKeyPrefixes(revokedKeyPrefixes)
            .setLimits(selectLimits(context, existing))
            .build()
            .toByteArray();
    // A revocation adds two bytes.
    if (record.length + 2 > MAX_RECORD_BYTES) {
      throw new ContractRejection(
          "identity " + getName(key) + " has too many roles and revoked keys; enroll another name");
    }
    context.put(key, record);
  }

  /** Without the argument the limits stay, so that a new role or key lifts none by accident. */
  private static ByteString selectLimits(ContractContext context, Optional<ClientRecord> existing) {
    Arguments arguments = context.getArguments();
    return arguments.getParameterNames().contains("limits") && arguments.isPresent("limits")
        ? ByteString.copyFrom(context.getSecrets().encryptArgument("limits", List.of()))
        : existing.map(ClientRecord::getLimits).orElse(ByteString.EMPTY);
  }

  private static List<ByteString> listRevokedKeyPrefixes(ClientRecord client) {
    List<ByteString> prefixes = new ArrayList<>(client.getRevokedKeyPrefixesList());
    if (client.getIsRevoked() && client.getPublicKey().size() >= KEY_PREFIX_BYTES) {
      prefixes.add(client.getPublicKey().substring(0, KEY_PREFIX_BYTES));
    }
    return prefixes;
  }

  private static void revokeIdentity(ContractContext context) {
    String key = getManagedKey(context);
    context.put(
        key,
        decodeRecord(loadEntry(context, key)).toBuilder().setIsRevoked(true).build().toByteArray());
  }

  private static void getIdentity(ContractContext context) {
    String key =
        getKeyPrefix(getQueriedOrganization(context)) + context.getArguments().getText("name");
    context.setReturnValue(
        toJson(context, loadEntry(context, key)).toString().getBytes(StandardCharsets.UTF_8));
  }

  private static void listIdentities(ContractContext context) {
    Arguments arguments = context.getArguments();
    String prefix = getKeyPrefix(getQueriedOrganization(context));
    int limit =
        arguments.isPresent("limit")
            ? (int) arguments.getLong("limit", 1, MAX_PAGE_ROWS)
            : MAX_PAGE_ROWS;
    // '!' sorts below and '~' above every character of a name.
    List<StateEntry> entries =
        context.scan(prefix + arguments.findText("after").orElse("") + "!", prefix + "~", limit);
    ObjectNode page = JsonNodeFactory.instance.objectNode();
    ArrayNode identities = page.putArray("identities");
    entries.forEach(entry -> identities.add(toJson(context, entry)));
    if (entries.size() == limit) {
      page.put("next_after", getName(entries.getLast().key()));
    }
    context.setReturnValue(page.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static String getManagedKey(ContractContext context) {
    if (!context.getCaller().isAdmin()) {
      throw new ContractRejection("only the organization's admin enrolls and revokes identities");
    }
    String name = context.getArguments().getText("name");
    if (!Proposal.isIdentityName(name) || name.equals(Proposal.ADMIN_IDENTITY)) {
      throw new ContractRejection(
          "name must have 1 to 64 characters of A-Z a-z 0-9 . _ @ - and must not be admin");
    }
    return getKeyPrefix(context.getCaller().organization()) + name;
  }

  private static Organization getQueriedOrganization(ContractContext context) {
    return context
        .getArguments()
        .findText("organization")
        .map(
            name ->
                context
                    .findOrganization(name)
                    .orElseThrow(
                        () -> new ContractRejection("organization " + name + " is not a member")))
        .orElse(context.getCaller().organization());
  }

  private static ByteString parsePublicKey(String hex) {
    try {
      return VerifyingKey.fromBytes(ByteString.copyFrom(Hex.parse("public_key", hex))).getBytes();
    } catch (MalformedDataException e) {
      throw new ContractRejection(String.valueOf(e.getMessage()));
    }
  }

  private static List<String> parseRoles(ContractContext context) {
    Arguments arguments = context.getArguments();
    String text =
        arguments.findText("roles").orElse("").isBlank()
            ? ""
            : arguments.getText("roles", MAX_ROLES_BYTES);
    List<String> roles =
        Arrays.stream(text.split(",", -1))
            .map(String::strip)
            .filter(role -> !role.isEmpty())
            .distinct()
            .sorted()
            .toList();
    if (roles.stream().filter(role -> role.startsWith(Caller.CUSTOMER_ROLE_PREFIX)).count() > 1) {
      throw new ContractRejection("an identity can be confined to only one customer");
    }
    for (String role : roles) {
      if (role.startsWith(Caller.CUSTOMER_ROLE_PREFIX)) {
        if (!CUSTOMER_ROLE.matcher(role).matches()) {
          throw new ContractRejection(
              "a customer's ID must have 1 to 32 letters, digits, '.', '_' or '-'");
        }
      } else if (!ROLE.matcher(role).matches()) {
        throw new ContractRejection("role '" + role + "' does not match " + ROLE);
      }
    }
    return roles;
  }

  private static StateEntry loadEntry(ContractContext context, String key) {
    return context
        .get(key)
        .orElseThrow(() -> new ContractRejection("identity " + getName(key) + " is not enrolled"));
  }

  private static ClientRecord decodeRecord(StateEntry entry) {
    try {
      return ClientRecord.parseFrom(entry.value());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the record at " + entry.key() + " is malformed", e);
    }
  }

  private static ObjectNode toJson(ContractContext context, StateEntry entry) {
    ClientRecord client = decodeRecord(entry);
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", getName(entry.key()))
            .put("public_key", HexFormat.of().formatHex(client.getPublicKey().toByteArray()))
            .put("revoked", client.getIsRevoked());
    client.getRolesList().forEach(json.putArray("roles")::add);
    Caller.findCustomer(client.getRolesList())
        .ifPresent(customer -> json.put("customer", customer));
    if (!client.getLimits().isEmpty()) {
      context
          .getSecrets()
          .findText(client.getLimits().toByteArray())
          .ifPresent(limits -> json.put("limits", limits));
    }
    return json;
  }

  private static String getKeyPrefix(Organization organization) {
    return "client/" + organization.id() + "/";
  }

  private static String getName(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }
}

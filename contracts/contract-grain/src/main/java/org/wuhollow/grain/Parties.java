package org.wuhollow.grain;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.Organization;

/** The organizations that records can name: the members, and those that have left. */
final class Parties {
  private Parties() {}

  /** Returns them in ascending order of ID. */
  static List<Organization> listParties(ContractContext context) {
    return Stream.concat(
            context.listOrganizations().stream(), context.listFormerOrganizations().stream())
        .sorted(Comparator.comparingInt(Organization::id))
        .toList();
  }

  static Optional<Organization> findParty(ContractContext context, int id) {
    return context
        .findOrganization(id)
        .or(() -> findFormerMember(context, former -> former.id() == id));
  }

  /** A name that several have had means the member, or else the one that joined last. */
  static Optional<Organization> findParty(ContractContext context, String name) {
    return context
        .findOrganization(name)
        .or(() -> findFormerMember(context, former -> former.name().equals(name)));
  }

  /** Returns the organization's name, or its ID if that name now means another. */
  static String formatParty(ContractContext context, int id) {
    return findParty(context, id)
        .map(Organization::name)
        .filter(name -> findParty(context, name).orElseThrow().id() == id)
        .orElseGet(() -> Integer.toString(id));
  }

  private static Optional<Organization> findFormerMember(
      ContractContext context, Predicate<Organization> filter) {
    return context.listFormerOrganizations().reversed().stream().filter(filter).findFirst();
  }
}

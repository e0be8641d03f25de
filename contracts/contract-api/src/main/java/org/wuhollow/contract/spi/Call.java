package org.wuhollow.contract.spi;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;

/**
 * A function with its arguments: an operation, a permit, or what a contract calls.
 *
 * @param arguments as in {@link Invocation}
 * @param firstArgumentIndex the index of its first argument in the proposal, if it is signed
 * @param isSigned whether the caller signed it, so that the function may act for the caller
 */
public record Call(
    FunctionTarget target,
    List<? extends @Nullable String> arguments,
    int firstArgumentIndex,
    boolean isSigned) {
  /** In a permit, lets the contract choose the argument. */
  public static final String ANY_ARGUMENT = "*";

  /** Returns the call that a contract asks for. It can state no secret argument. */
  static Call createUnsigned(FunctionTarget target, Map<String, String> namedArguments) {
    List<@Nullable String> arguments =
        new ArrayList<>(Collections.nCopies(target.parameterNames().size(), null));
    namedArguments.forEach(
        (name, value) -> {
          int index = target.parameterNames().indexOf(name);
          if (index < 0 || target.secretIndexes().contains(index)) {
            throw new ContractRejection(
                target.getQualifiedName() + " has no public parameter " + name);
          }
          arguments.set(index, value);
        });
    return new Call(target, arguments, 0, false);
  }

  /** Returns {@code request} completed by this permit, or null if this does not permit it. */
  @Nullable Call completeRequest(Call request) {
    if (target.contractId() != request.target.contractId()
        || target.functionId() != request.target.functionId()) {
      return null;
    }
    List<@Nullable String> completed = new ArrayList<>(request.arguments);
    for (int i = 0; i < completed.size(); i++) {
      String permitted = i < arguments.size() ? arguments.get(i) : null;
      String requested = completed.get(i);
      if (!ANY_ARGUMENT.equals(permitted)) {
        if (requested != null && !requested.equals(permitted)) {
          return null;
        }
        completed.set(i, permitted);
      }
    }
    return new Call(target, completed, firstArgumentIndex, true);
  }

  /** Returns the function and its arguments, as on the command line. */
  String describeRequest() {
    var text = new StringBuilder(target.getQualifiedName());
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i) != null) {
        text.append(' ')
            .append(target.parameterNames().get(i))
            .append('=')
            .append(arguments.get(i));
      }
    }
    return text.toString();
  }
}

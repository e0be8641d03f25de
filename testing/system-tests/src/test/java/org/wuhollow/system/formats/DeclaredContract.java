package org.wuhollow.system.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;

/**
 * Version 9 of grain, without reports or code of its own. A resource of its JAR has one line for
 * each guard rule and function, in which an asterisk marks a secret parameter.
 */
public final class DeclaredContract implements Contract {
  static final int VERSION = 9;
  static final String RESOURCE_NAME = "declarations.txt";

  @Override
  public ContractDescriptor getDescriptor() {
    List<GuardRule> rules = new ArrayList<>();
    List<ContractFunction> functions = new ArrayList<>();
    try (InputStream input = DeclaredContract.class.getResourceAsStream("/" + RESOURCE_NAME)) {
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        List<String> words = List.of(line.strip().split(" ", -1));
        List<String> rest = words.subList(2, words.size());
        if (words.getFirst().equals("rule")) {
          rules.add(new GuardRule(words.get(1), rest.stream().map(Integer::valueOf).toList()));
        } else {
          functions.add(parseFunction(words.getFirst(), words.get(1), rest));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ContractDescriptor("grain", VERSION, "AnyOf(1)", rules, functions);
  }

  private static ContractFunction parseFunction(String kind, String name, List<String> parameters) {
    ContractFunction function =
        new ContractFunction(
                name,
                parameters.stream().map(each -> each.replace("*", "")).toList(),
                kind.equals("query"),
                _ -> {})
            .withSecretParameters(
                parameters.stream()
                    .filter(each -> each.endsWith("*"))
                    .map(each -> each.replace("*", ""))
                    .toArray(String[]::new));
    return kind.equals("suspended") ? function.withSuspendedCallers() : function;
  }
}

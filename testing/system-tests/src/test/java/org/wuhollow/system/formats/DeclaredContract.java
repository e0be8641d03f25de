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
 * each guard rule and function.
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
          functions.add(
              new ContractFunction(words.get(1), rest, words.getFirst().equals("query"), _ -> {}));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ContractDescriptor("grain", VERSION, "AnyOf(1)", rules, functions);
  }
}

package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.ToLongFunction;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.Secrets;

/** Uses every method of {@link Secrets}. An account is {@code cash/<bank>/<owner>}. */
public final class WalletContract implements Contract {
  @Override
  public ContractDescriptor getDescriptor() {
    GuardRule cash = GuardRule.of("cash", 1, 2);
    return new ContractDescriptor(
        "wallet",
        1,
        "AnyOf(1)",
        List.of(cash, cash.forDebits(), GuardRule.of("quote")),
        List.of(
            ContractFunction.ofTransaction(
                    "pay", WalletContract::payAmount, "amount", "readers", "from", "to")
                .withSecretParameters("amount"),
            ContractFunction.ofTransaction(
                    "quote_half", WalletContract::quoteHalf, "amount", "readers", "note")
                .withSecretParameters("amount", "note"),
            ContractFunction.ofTransaction(
                    "accept_quote", WalletContract::acceptQuote, "amount", "readers")
                .withSecretParameters("amount"),
            ContractFunction.ofTransaction(
                "peek_quote", context -> context.getSecrets().findAmount(getQuote(context))),
            ContractFunction.ofQuery("describe_state", WalletContract::describeState, "account"),
            ContractFunction.ofTransaction(
                    "pay_up_to_ten", WalletContract::payUpToTen, "amount", "readers", "from", "to")
                .withSecretParameters("amount"),
            ContractFunction.ofTransaction(
                "open_and_withdraw", WalletContract::openAndWithdraw, "opening", "credit", "debit"),
            ContractFunction.ofTransaction("double_quote", WalletContract::doubleQuote),
            ContractFunction.ofTransaction("set_note", WalletContract::setNote, "note", "readers")
                .withSecretParameters("note"),
            ContractFunction.ofTransaction(
                "produce_output", WalletContract::produceOutput, "kind", "size")));
  }

  private static void payAmount(ContractContext context) {
    SecretAmount amount = getAmount(context);
    String from = context.getArguments().getText("from");
    context
        .getSecrets()
        .transferAmount(
            from,
            context.getArguments().getText("to"),
            amount,
            reader ->
                "holds "
                    + reader.findBalance(from).orElse(null)
                    + ", needs "
                    + reader.findAmount(amount).orElse(null));
  }

  private static void payUpToTen(ContractContext context) {
    context
        .getSecrets()
        .requireAtLeast(SecretAmount.ofPublic(1_000), getAmount(context), _ -> "above ten");
    context.getSecrets().countAmount(getAmount(context), 2);
    payAmount(context);
  }

  private static void quoteHalf(ContractContext context) {
    Secrets secrets = context.getSecrets();
    context.put(
        "quote", secrets.encodeAmount(getAmount(context).multiply(BigDecimal.ONE, BigDecimal.TWO)));
    setNote(context);
  }

  private static void setNote(ContractContext context) {
    context.put("quote/note", context.getSecrets().encryptArgument("note", getReaderIds(context)));
  }

  /** Each step is omitted if its argument is 0. */
  private static void openAndWithdraw(ContractContext context) {
    String key = "cash/3/1/new";
    ToLongFunction<String> units = name -> context.getArguments().getLong(name, -100, 100);
    if (units.applyAsLong("opening") != 0) {
      context.put(key, IntegerValues.encode(units.applyAsLong("opening")));
    }
    if (units.applyAsLong("credit") != 0) {
      context.getSecrets().depositAmount(key, SecretAmount.ofPublic(units.applyAsLong("credit")));
    }
    if (units.applyAsLong("debit") != 0) {
      context
          .getSecrets()
          .withdrawAmount(
              key,
              SecretAmount.ofPublic(units.applyAsLong("debit")),
              reader -> "holds " + reader.findBalance(key).orElseThrow());
    }
  }

  private static void doubleQuote(ContractContext context) {
    SecretAmount doubled = getQuote(context).multiply(BigDecimal.TWO, BigDecimal.ONE);
    context.put("quote", context.getSecrets().encodeAmount(doubled));
  }

  private static void produceOutput(ContractContext context) {
    int size = Integer.parseInt(context.getArguments().getText("size"));
    switch (context.getArguments().getText("kind")) {
      case "return" -> context.setReturnValue(new byte[size]);
      case "event" -> context.emitEvent("output", new byte[size]);
      case "write" -> context.put("quote", new byte[size]);
      default -> {
        for (int i = 0; i < size; i++) {
          context.getSecrets().depositAmount("cash/3/1", SecretAmount.ofPublic(1));
        }
      }
    }
  }

  private static void acceptQuote(ContractContext context) {
    SecretAmount quote = getQuote(context);
    context
        .getSecrets()
        .requireEqual(
            getAmount(context),
            quote,
            reader -> "the quote is " + reader.findAmount(quote).orElse(null));
    context.delete("quote");
  }

  private static void describeState(ContractContext context) {
    Secrets secrets = context.getSecrets();
    String answer =
        secrets.findAmount(getQuote(context)).orElse(null)
            + " "
            + secrets.findText(context.get("quote/note").orElseThrow().value()).orElse(null)
            + " "
            + secrets.findBalance(context.getArguments().getText("account")).orElse(null);
    context.setReturnValue(answer.getBytes(UTF_8));
  }

  private static SecretAmount getQuote(ContractContext context) {
    return SecretAmount.decode(context.get("quote").orElseThrow().value());
  }

  private static SecretAmount getAmount(ContractContext context) {
    return context.getSecrets().getAmount("amount", 2, 1, getReaderIds(context));
  }

  private static List<Integer> getReaderIds(ContractContext context) {
    return context
        .getArguments()
        .getText("readers")
        .chars()
        .mapToObj(digit -> digit - '0')
        .toList();
  }
}

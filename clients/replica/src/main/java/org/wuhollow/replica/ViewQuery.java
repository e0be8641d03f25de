package org.wuhollow.replica;

import static java.util.stream.Collectors.joining;
import static org.wuhollow.replica.RecordTable.getTableName;
import static org.wuhollow.replica.RecordTable.quoteName;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.Condition;
import org.wuhollow.contract.RecordType.Field;
import org.wuhollow.contract.RecordType.Substitution;

/** Builds the query of the view that {@code type} declares. {@code types} are its contract's. */
record ViewQuery(String contract, RecordType type, List<RecordType> types) {
  /** Returns the types whose tables the query reads. */
  List<RecordType> listSourceTypes() {
    return Stream.concat(
            Stream.of(type.name(), getView().joinedType()),
            listForeignConditions().stream().map(Condition::type))
        .map(this::getType)
        .toList();
  }

  /** A view can be replaced only by one that starts with its {@code existingColumns}. */
  String buildQuery(List<String> existingColumns) {
    Map<String, String> expressions = new LinkedHashMap<>();
    existingColumns.forEach(column -> expressions.put(quoteName(column), ""));
    expressions.put("\"key\"", "base.key");
    expressions.put(
        "\"height\"",
        listForeignConditions().stream()
            .map(condition -> ", " + getAlias(condition) + ".height")
            .collect(joining("", "greatest(base.height, joined.height", ")")));
    for (Field field : type.fields()) {
      String column = quoteName(field.getColumnName());
      expressions.put(column, "base." + column);
    }
    RecordType joined = getType(getView().joinedType());
    for (Field field : joined.fields()) {
      String column = quoteName(field.getColumnName());
      if (!expressions.getOrDefault(column, "").startsWith("base.")) {
        expressions.put(column, "joined." + column);
      } else if (!getView().joinFields().contains(field.path())) {
        expressions.put(column, "coalesce(base." + column + ", joined." + column + ")");
      }
    }
    for (Substitution substitution : getView().substitutions().reversed()) {
      expressions.compute(
          getColumn(type, substitution.path()),
          (_, fallback) ->
              "CASE WHEN %s THEN %s ELSE %s END"
                  .formatted(
                      buildTest(substitution.condition()), buildValue(substitution), fallback));
    }
    return "SELECT %s FROM %s AS base%s%s"
        .formatted(
            expressions.entrySet().stream()
                .map(entry -> entry.getValue() + " AS " + entry.getKey())
                .collect(joining(", ")),
            getTableName(contract, type.name()),
            buildJoin(getTableName(contract, joined.name()), "joined"),
            listForeignConditions().stream().map(this::buildConditionJoin).collect(joining()));
  }

  private String buildTest(Condition condition) {
    return condition.type().equals(getView().joinedType())
        ? "joined." + buildComparison(condition)
        : getAlias(condition) + ".height IS NOT NULL";
  }

  private String buildComparison(Condition condition) {
    return getColumn(getType(condition.type()), condition.path())
        + " = "
        + SqlValues.quoteText(SqlValues.convertText(condition.text()));
  }

  /** A constant that does not fit its field is NULL. */
  private String buildValue(Substitution substitution) {
    if (!substitution.operandPaths().isEmpty()) {
      return substitution.operandPaths().stream()
          .map(path -> "base." + getColumn(type, path))
          .collect(joining(" - "));
    }
    return substitution
        .constant()
        .flatMap(text -> SqlValues.convertValue(type.getField(substitution.path()).type(), text))
        .map(SqlValues::quoteText)
        .orElse("NULL");
  }

  /** Groups the records, so that several with equal fields do not repeat a row. */
  private String buildConditionJoin(Condition condition) {
    String columns =
        getView().joinFields().stream()
            .map(path -> getColumn(type, path))
            .distinct()
            .collect(joining(", "));
    return buildJoin(
        "(SELECT %s, max(height) AS height FROM %s WHERE %s GROUP BY %s)"
            .formatted(
                columns,
                getTableName(contract, condition.type()),
                buildComparison(condition),
                columns),
        getAlias(condition));
  }

  private String buildJoin(String source, String alias) {
    return getView().joinFields().stream()
        .map(path -> getColumn(type, path))
        .map(column -> "base." + column + " = " + alias + "." + column)
        .collect(joining(" AND ", " LEFT JOIN " + source + " AS " + alias + " ON ", ""));
  }

  /** Returns those on another type than the joined one. */
  private List<Condition> listForeignConditions() {
    return getView().substitutions().stream()
        .map(Substitution::condition)
        .filter(condition -> !condition.type().equals(getView().joinedType()))
        .distinct()
        .toList();
  }

  private String getAlias(Condition condition) {
    return "condition_" + listForeignConditions().indexOf(condition);
  }

  private RecordType.View getView() {
    return type.view().orElseThrow();
  }

  private RecordType getType(String name) {
    return types.stream().filter(other -> other.name().equals(name)).findFirst().orElseThrow();
  }

  private static String getColumn(RecordType owner, String path) {
    return quoteName(owner.getField(path).getColumnName());
  }
}

package org.wuhollow.contract;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Declares the fields that a {@link RecordFormatter} writes for the keys with one prefix. A replica
 * keeps a table for each type, and event filters find a record's parties by it. Constructors throw
 * {@link IllegalArgumentException}.
 *
 * @param name the name of the table
 * @param indexes the paths of the fields of each index
 */
public record RecordType(
    String name,
    String keyPrefix,
    List<Field> fields,
    List<List<String>> indexes,
    Optional<Sum> sum,
    Optional<View> view) {
  public static final int MAX_TYPES = 128;
  public static final int MAX_FIELDS = 128;
  public static final int MAX_INDEXES = 8;
  public static final int MAX_INDEX_FIELDS = 5;
  public static final int MAX_SUBSTITUTIONS = 16;

  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,47}");

  /** A replica or its database adds these columns. */
  private static final Set<String> RESERVED_COLUMNS =
      Set.of(
          "key",
          "height",
          "transaction_index",
          "change_index",
          "block_time",
          "delta",
          "tableoid",
          "xmin",
          "xmax",
          "cmin",
          "cmax",
          "ctid");

  /** The type of a field. A number can be a JSON string or a JSON number. */
  public enum FieldType {
    TEXT,
    /** A name from {@link OrganizationNames}. It makes the member a party, and must be public. */
    MEMBER,
    /** A signed 64-bit integer. */
    INTEGER,
    DECIMAL,
    /** An instant in ISO 8601. */
    TIME,
    BOOLEAN,
    /** Any JSON value, such as an array. */
    JSON
  }

  /**
   * A field, which any record can omit.
   *
   * @param path the field's name, after those of its enclosing objects and a period each
   * @param customerPath for a {@code MEMBER}, the field that names its customer; otherwise empty
   */
  public record Field(String path, FieldType type, String customerPath) {
    public Field {
      checkName("field", path.replace('.', '_'));
      require(
          !RESERVED_COLUMNS.contains(path.replace('.', '_')),
          "field name '" + path + "' is reserved");
      require(
          customerPath.isEmpty() || type == FieldType.MEMBER,
          "field '" + path + "' has a customerPath, but its type is " + type);
    }

    public String getColumnName() {
      return path.replace('.', '_');
    }
  }

  /**
   * Deltas and payments add to {@code field}, which is the {@code delta} of {@link
   * RecordFormatter#formatDelta}. Each is also a row of {@code postingTable}, unless that is empty.
   */
  public record Sum(String field, String postingTable) {
    public Sum {
      checkName("field", field);
      if (!postingTable.isEmpty()) {
        checkName("table", postingTable);
      }
    }
  }

  /**
   * Shows each record together with that of {@code joinedType} which has equal {@code joinFields}.
   * The latter supplies the fields that the former lacks.
   */
  public record View(
      String name, String joinedType, List<String> joinFields, List<Substitution> substitutions) {
    public View {
      checkName("view", name);
      joinFields = List.copyOf(joinFields);
      substitutions = List.copyOf(substitutions);
      require(!joinFields.isEmpty(), "view '" + name + "' has no joinFields");
      require(
          substitutions.size() <= MAX_SUBSTITUTIONS,
          "view '" + name + "' has over " + MAX_SUBSTITUTIONS + " substitutions");
    }

    public View(String name, String joinedType, List<String> joinFields) {
      this(name, joinedType, joinFields, List.of());
    }
  }

  /**
   * Holds for a row of a view if a record of {@code type} has the row's {@code joinFields}, and
   * {@code text} in its {@code TEXT} field {@code path}.
   */
  public record Condition(String type, String path, String text) {}

  /**
   * Gives a view's field another value where {@code condition} holds. That is for a fact which
   * another key records. Of several for one field, the first that holds applies.
   *
   * @param constant the value's text, or empty for NULL
   * @param operandPaths unless empty, the value is the first of these fields less the others
   */
  public record Substitution(
      Condition condition, String path, Optional<String> constant, List<String> operandPaths) {
    public Substitution {
      operandPaths = List.copyOf(operandPaths);
      require(
          constant.isEmpty() || operandPaths.isEmpty(),
          "the substitution of '" + path + "' has both a constant and operandPaths");
      require(
          operandPaths.size() <= MAX_FIELDS,
          "the substitution of '" + path + "' has over " + MAX_FIELDS + " operandPaths");
    }

    public static Substitution ofNull(Condition condition, String path) {
      return new Substitution(condition, path, Optional.empty(), List.of());
    }

    public static Substitution ofConstant(Condition condition, String path, String constant) {
      return new Substitution(condition, path, Optional.of(constant), List.of());
    }

    /** All fields are {@code DECIMAL}. */
    public static Substitution ofDifference(
        Condition condition, String path, String... operandPaths) {
      return new Substitution(condition, path, Optional.empty(), List.of(operandPaths));
    }
  }

  public RecordType {
    checkName("record type", name);
    fields = List.copyOf(fields);
    indexes = indexes.stream().map(List::copyOf).toList();
    require(
        fields.size() <= MAX_FIELDS && indexes.size() <= MAX_INDEXES,
        "record type '"
            + name
            + "' has over "
            + MAX_FIELDS
            + " fields or "
            + MAX_INDEXES
            + " indexes");
    checkUnique("column", fields.stream().map(Field::getColumnName).toList());
    for (Field field : fields) {
      if (!field.customerPath().isEmpty()) {
        checkFieldType(fields, field.customerPath(), FieldType.TEXT);
      }
    }
    for (List<String> index : indexes) {
      require(
          !index.isEmpty() && index.size() <= MAX_INDEX_FIELDS,
          "index " + index + " must have 1 to " + MAX_INDEX_FIELDS + " fields");
      for (String path : index) {
        require(
            getField(fields, path).type() != FieldType.JSON,
            "indexed field '" + path + "' has the type JSON");
      }
    }
    if (sum.isPresent()) {
      checkFieldType(fields, sum.get().field(), FieldType.DECIMAL);
    }
  }

  /** Returns a type without fields. */
  public static RecordType of(String name, String keyPrefix) {
    return new RecordType(
        name, keyPrefix, List.of(), List.of(), Optional.empty(), Optional.empty());
  }

  public RecordType withFields(FieldType type, String... paths) {
    return appendFields(Stream.of(paths).map(path -> new Field(path, type, "")).toList());
  }

  /** Adds a {@code MEMBER} field, and the {@code TEXT} field that names the member's customer. */
  public RecordType withParty(String memberPath, String customerPath) {
    return appendFields(
        List.of(
            new Field(memberPath, FieldType.MEMBER, customerPath),
            new Field(customerPath, FieldType.TEXT, "")));
  }

  public RecordType withIndex(String... paths) {
    List<List<String>> extended = new ArrayList<>(indexes);
    extended.add(List.of(paths));
    return new RecordType(name, keyPrefix, fields, extended, sum, view);
  }

  /** Adds the {@code DECIMAL} field {@code path}. See {@link Sum}. */
  public RecordType withSum(String path, String postingTable) {
    return new RecordType(
        name,
        keyPrefix,
        withFields(FieldType.DECIMAL, path).fields,
        indexes,
        Optional.of(new Sum(path, postingTable)),
        view);
  }

  public RecordType withView(String viewName, String joinedType, String... joinFields) {
    return new RecordType(
        name,
        keyPrefix,
        fields,
        indexes,
        sum,
        Optional.of(new View(viewName, joinedType, List.of(joinFields))));
  }

  /** Replaces the substitutions of the view that {@link #withView} has declared. */
  public RecordType withSubstitutions(List<Substitution> substitutions) {
    View declared =
        view.orElseThrow(
            () -> new IllegalArgumentException("record type '" + name + "' has no view"));
    return new RecordType(
        name,
        keyPrefix,
        fields,
        indexes,
        sum,
        Optional.of(
            new View(declared.name, declared.joinedType, declared.joinFields, substitutions)));
  }

  public Field getField(String path) {
    return getField(fields, path);
  }

  /** Returns {@code types}, if their names are unique, and each key has at most one of them. */
  public static List<RecordType> checkTypes(List<RecordType> types) {
    require(types.size() <= MAX_TYPES, "there are over " + MAX_TYPES + " record types");
    List<String> names = new ArrayList<>();
    for (RecordType type : types) {
      names.add(type.name);
      type.sum.map(Sum::postingTable).filter(table -> !table.isEmpty()).ifPresent(names::add);
      type.view.map(View::name).ifPresent(names::add);
      type.view.ifPresent(view -> type.checkView(view, types));
      require(
          types.stream().filter(other -> other.keyPrefix.startsWith(type.keyPrefix)).count() == 1,
          "keyPrefix '" + type.keyPrefix + "' also selects the keys of another record type");
    }
    checkUnique("table", names);
    return List.copyOf(types);
  }

  private void checkView(View declared, List<RecordType> types) {
    RecordType joined = getJoinableType(declared, declared.joinedType, types);
    for (Substitution substitution : declared.substitutions) {
      Condition condition = substitution.condition;
      checkFieldType(
          getJoinableType(declared, condition.type, types).fields, condition.path, FieldType.TEXT);
      checkFieldType(
          fields,
          substitution.path,
          substitution.operandPaths.isEmpty()
              ? getField(substitution.path).type()
              : FieldType.DECIMAL);
      substitution.operandPaths.forEach(path -> checkFieldType(fields, path, FieldType.DECIMAL));
    }
    for (Field field : fields) {
      require(
          joined.fields.stream()
              .noneMatch(
                  other ->
                      other.getColumnName().equals(field.getColumnName())
                          && other.type() != field.type()),
          "field '" + field.path() + "' has two types in view '" + declared.name + "'");
    }
  }

  private RecordType getJoinableType(View declared, String typeName, List<RecordType> types) {
    RecordType joined =
        types.stream()
            .filter(type -> type.name.equals(typeName))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException("joinedType '" + typeName + "' is not declared"));
    declared.joinFields.forEach(path -> checkFieldType(joined.fields, path, getField(path).type()));
    return joined;
  }

  private RecordType appendFields(List<Field> added) {
    return new RecordType(
        name,
        keyPrefix,
        Stream.concat(fields.stream(), added.stream()).toList(),
        indexes,
        sum,
        view);
  }

  private static Field getField(List<Field> fields, String path) {
    return fields.stream()
        .filter(field -> field.path().equals(path))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("field '" + path + "' is not declared"));
  }

  private static void checkFieldType(List<Field> fields, String path, FieldType expected) {
    require(
        getField(fields, path).type() == expected,
        "field '" + path + "' must have the type " + expected);
  }

  private static void checkUnique(String kind, List<String> names) {
    Set<String> seen = new HashSet<>();
    names.forEach(name -> require(seen.add(name), kind + " '" + name + "' is declared twice"));
  }

  private static void checkName(String kind, String name) {
    require(NAME.matcher(name).matches(), kind + " name '" + name + "' must match " + NAME);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}

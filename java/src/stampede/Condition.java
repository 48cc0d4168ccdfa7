package stampede;

/** A condition on a row. A comparison with an absent field is false, unless it has a default. */
public final class Condition extends RawJson {
  private Condition(String text) {
    super(text);
  }

  public static Condition exists(boolean exists) {
    return new Condition(Json.encodeObject("exists", exists));
  }

  /** An absent row has version 0. */
  public static Condition hasVersion(long version) {
    return new Condition("{\"version\":" + Long.toUnsignedString(version) + "}");
  }

  public static Condition eq(String field, Object operand) {
    return compareField(field, "eq", operand);
  }

  public static Condition ne(String field, Object operand) {
    return compareField(field, "ne", operand);
  }

  public static Condition lt(String field, Object operand) {
    return compareField(field, "lt", operand);
  }

  public static Condition lte(String field, Object operand) {
    return compareField(field, "lte", operand);
  }

  public static Condition gt(String field, Object operand) {
    return compareField(field, "gt", operand);
  }

  public static Condition gte(String field, Object operand) {
    return compareField(field, "gte", operand);
  }

  /** Returns this comparison with the value to compare if the row or the field is absent. */
  public Condition withDefault(Object value) {
    return withMember("default", value);
  }

  private static Condition compareField(String field, String comparison, Object operand) {
    return new Condition(Json.encodeObject("field", field)).withMember(comparison, operand);
  }

  private Condition withMember(String name, Object value) {
    var output = new StringBuilder().append(text, 0, text.length() - 1);
    Json.appendMember(output, name, value);
    return new Condition(output.append('}').toString());
  }
}

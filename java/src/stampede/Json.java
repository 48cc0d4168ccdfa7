package stampede;

import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Writes JSON, and converts between values and their JSON form. */
final class Json {
  private static final Set<Object> TAGS =
      Set.of("$base64", "$float", "$map", "$chosen", "$commit_time");

  private Json() {}

  /** Returns the text of an object with the members {@code name, value, ...}, except nulls. */
  static String encodeObject(Object... members) {
    var output = new StringBuilder("{");
    for (int index = 0; index < members.length; index += 2) {
      if (members[index + 1] != null) {
        appendMember(output, members[index], members[index + 1]);
      }
    }
    return output.append('}').toString();
  }

  /** Appends a member to the unfinished object at the end of {@code output}. */
  static void appendMember(StringBuilder output, Object name, Object value) {
    if (!(name instanceof String)) {
      throw new IllegalArgumentException("field name " + name + " is not a String");
    }
    if (output.charAt(output.length() - 1) != '{') {
      output.append(',');
    }
    appendString(output, (String) name);
    appendValue(output.append(':'), value);
  }

  static RawJson encodeRow(Map<?, ?> row) {
    var output = new StringBuilder("{");
    row.forEach((name, value) -> appendMember(output, name, value));
    return new RawJson(output.append('}').toString());
  }

  static void appendValue(StringBuilder output, Object value) {
    if (value instanceof String) {
      appendString(output, (String) value);
    } else if (value == null || value instanceof Boolean || value instanceof Long
        || value instanceof Integer || value instanceof Short || value instanceof Byte) {
      output.append(value);
    } else if (value instanceof RawJson) {
      output.append(((RawJson) value).text);
    } else if (value instanceof Double || value instanceof Float) {
      double number = ((Number) value).doubleValue();
      String text = Double.toString(number);
      output.append(Double.isFinite(number) ? text : encodeObject("$float", text));
    } else if (value instanceof byte[]) {
      output.append(encodeObject("$base64", Base64.getEncoder().encodeToString((byte[]) value)));
    } else if (value instanceof Key) {
      appendValue(output, ((Key) value).content);
    } else if (value instanceof List) {
      output.append('[');
      String separator = "";
      for (Object item : (List<?>) value) {
        appendValue(output.append(separator), item);
        separator = ",";
      }
      output.append(']');
    } else if (value instanceof Map) {
      Map<?, ?> map = (Map<?, ?>) value;
      RawJson json = encodeRow(map);
      boolean looksLikeTag = map.size() == 1 && TAGS.containsAll(map.keySet());
      output.append(looksLikeTag ? encodeObject("$map", json) : json.text);
    } else {
      throw new IllegalArgumentException("cannot store a value of " + value.getClass());
    }
  }

  private static void appendString(StringBuilder output, String text) {
    output.append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"' || character == '\\') {
        output.append('\\').append(character);
      } else if (character < ' ' || Character.isSurrogate(character)) {
        // The native library rejects an unpaired surrogate, which getBytes would replace.
        output.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        output.append(character);
      }
    }
    output.append('"');
  }

  @SuppressWarnings("unchecked")
  static Map<String, Object> asObject(Object json) {
    return (Map<String, Object>) json;
  }

  /** Converts each object or null in the array {@code json}. */
  static <T> List<T> decodeList(Object json, Function<Map<String, Object>, T> decodeItem) {
    return ((List<?>) json).stream().map(item -> decodeItem.apply(asObject(item))).toList();
  }

  /** Decodes the fields of a parsed row in place. Returns null for null. */
  static Map<String, Object> decodeRow(Object json) {
    Map<String, Object> row = asObject(json);
    if (row != null) {
      row.replaceAll((name, value) -> decodeValue(value));
    }
    return row;
  }

  @SuppressWarnings("unchecked")
  static Object decodeValue(Object json) {
    if (json instanceof List) {
      ((List<Object>) json).replaceAll(Json::decodeValue);
    }
    if (!(json instanceof Map)) {
      return json;
    }
    Map<String, Object> map = asObject(json);
    String tag = map.size() == 1 ? map.keySet().iterator().next() : "";
    switch (tag) {
      case "$base64":
        return Base64.getDecoder().decode((String) map.get(tag));
      case "$float":
        return Double.valueOf((String) map.get(tag));
      case "$map":
        return decodeRow(map.get(tag));
      default:
        return decodeRow(map);
    }
  }

  /** Returns {@code duration} in milliseconds, rounded up, or null for null. */
  static Long encodeDuration(Duration duration) {
    return duration == null ? null : duration.plusNanos(999_999).toMillis();
  }

  static Duration decodeDuration(Object json) {
    return json == null ? null : Duration.ofMillis((Long) json);
  }
}

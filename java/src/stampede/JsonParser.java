package stampede;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;

/** Parses the responses of the native library, which are valid JSON without whitespace. */
final class JsonParser {
  private final String text;
  private int offset;

  private JsonParser(String text) {
    this.text = text;
  }

  static Map<String, Object> parseObject(byte[] json) {
    return Json.asObject(new JsonParser(new String(json, StandardCharsets.UTF_8)).readValue());
  }

  private Object readValue() {
    if (skipPrefix("\"")) {
      return readString();
    } else if (skipPrefix("{")) {
      var members = new LinkedHashMap<String, Object>();
      for (; !skipPrefix("}"); skipPrefix(",")) {
        var name = (String) readValue();
        skipPrefix(":");
        members.put(name, readValue());
      }
      return members;
    } else if (skipPrefix("[")) {
      var items = new ArrayList<Object>();
      for (; !skipPrefix("]"); skipPrefix(",")) {
        items.add(readValue());
      }
      return items;
    } else if (skipPrefix("null")) {
      return null;
    } else if (skipPrefix("true")) {
      return true;
    } else if (skipPrefix("false")) {
      return false;
    }
    return readNumber();
  }

  private boolean skipPrefix(String prefix) {
    boolean isPresent = text.startsWith(prefix, offset);
    offset += isPresent ? prefix.length() : 0;
    return isPresent;
  }

  private Object readNumber() {
    int start = offset;
    boolean isFloat = false;
    for (; ",]}".indexOf(text.charAt(offset)) < 0; offset++) {
      isFloat |= text.charAt(offset) == '.' || text.charAt(offset) == 'e';
    }
    if (isFloat) {
      return Double.parseDouble(text.substring(start, offset));
    }
    return text.charAt(start) == '-'
        ? Long.parseLong(text, start, offset, 10)
        : Long.parseUnsignedLong(text, start, offset, 10);
  }

  private String readString() {
    StringBuilder prefix = null;
    int start = offset;
    for (char character; (character = text.charAt(offset++)) != '"'; ) {
      if (character == '\\') {
        prefix = (prefix == null ? new StringBuilder() : prefix).append(text, start, offset - 1);
        prefix.append(readEscapedCharacter());
        start = offset;
      }
    }
    String suffix = text.substring(start, offset - 1);
    return prefix == null ? suffix : prefix.append(suffix).toString();
  }

  private char readEscapedCharacter() {
    if (skipPrefix("u")) {
      offset += 4;
      return (char) Integer.parseInt(text, offset - 4, offset, 16);
    }
    return "\b\f\n\r\t\"\\".charAt("bfnrt\"\\".indexOf(text.charAt(offset++)));
  }
}

package stampede;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A partition key or a sort key: any bytes. A string stands for its UTF-8 encoding. */
public final class Key {
  /** A {@code String} or a {@code byte[]}. */
  final Object content;

  private Key(Object content) {
    this.content = Objects.requireNonNull(content, "key");
  }

  public static Key of(String text) {
    return new Key(text);
  }

  public static Key of(byte[] bytes) {
    return new Key(bytes.clone());
  }

  static Key decodeJson(Object json) {
    return new Key(Json.decodeValue(json));
  }

  /** Returns a copy of the bytes. */
  public byte[] toBytes() {
    return content instanceof String
        ? ((String) content).getBytes(StandardCharsets.UTF_8)
        : ((byte[]) content).clone();
  }

  /** Returns the text, with replacement characters for bytes that are not UTF-8. */
  @Override
  public String toString() {
    return content instanceof String
        ? (String) content
        : new String((byte[]) content, StandardCharsets.UTF_8);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key && Arrays.equals(toBytes(), ((Key) other).toBytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(toBytes());
  }
}

package stampede;

/** Stands for a value that the commit supplies, at any depth of a written value. */
public final class Placeholder extends RawJson {
  /** The commit timestamp, as an integer in microseconds since 1970. */
  public static final Placeholder COMMIT_TIME = new Placeholder("$commit_time", true);

  private Placeholder(String tag, Object value) {
    super(Json.encodeObject(tag, value));
  }

  /** Returns the sort key that the {@link Operation#updateFirstOf} at that index chooses. */
  public static Placeholder chosenBy(int operationIndex) {
    return new Placeholder("$chosen", operationIndex);
  }
}

package stampede;

/** One of {@code count} shares of a feed, which several processes can read in parallel. */
public record Segment(int index, int count) {
  public static final Segment ALL = new Segment(0, 1);
}

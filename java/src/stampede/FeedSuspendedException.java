package stampede;

/**
 * The cluster may have lost changes that the feed had delivered: see {@link Client#resumeFeed}.
 */
public class FeedSuspendedException extends AbortedException {
  private static final long serialVersionUID = 1;

  public FeedSuspendedException(String code, String message) {
    super(code, message);
  }
}

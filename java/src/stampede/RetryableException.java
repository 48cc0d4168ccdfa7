package stampede;

/** The request met a conflict, an outage or an overload, and is safe to run again. */
public class RetryableException extends AbortedException {
  private static final long serialVersionUID = 1;

  public RetryableException(String code, String message) {
    super(code, message);
  }
}

package stampede;

/** The credentials are missing or wrong, or do not allow the request. */
public class AccessDeniedException extends AbortedException {
  private static final long serialVersionUID = 1;

  public AccessDeniedException(String code, String message) {
    super(code, message);
  }
}

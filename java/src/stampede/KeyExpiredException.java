package stampede;

/** The request was not executed, but an earlier one under its key may have committed. */
public class KeyExpiredException extends StampedeException {
  private static final long serialVersionUID = 1;

  public KeyExpiredException(String code, String message) {
    super(code, message);
  }
}

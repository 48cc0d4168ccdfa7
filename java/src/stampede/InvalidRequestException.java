package stampede;

/** The request is malformed, exceeds a limit, or does not apply to the types in a row. */
public class InvalidRequestException extends AbortedException {
  private static final long serialVersionUID = 1;

  public InvalidRequestException(String code, String message) {
    super(code, message);
  }
}

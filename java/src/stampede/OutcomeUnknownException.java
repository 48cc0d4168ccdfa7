package stampede;

/** The transaction may have committed. Query its status, or resend it under the same key. */
public class OutcomeUnknownException extends StampedeException {
  private static final long serialVersionUID = 1;

  public OutcomeUnknownException(String code, String message) {
    super(code, message);
  }
}

package stampede;

/** The request did not and cannot commit. */
public class AbortedException extends StampedeException {
  private static final long serialVersionUID = 1;

  public AbortedException(String code, String message) {
    super(code, message);
  }
}

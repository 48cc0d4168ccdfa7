package stampede;

/** Other operations have committed under the key. Under a new key, these would apply too. */
public class AlreadyCommittedException extends StampedeException {
  private static final long serialVersionUID = 1;

  public AlreadyCommittedException(String code, String message) {
    super(code, message);
  }
}

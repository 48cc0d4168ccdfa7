package stampede;

/** The function of an earlier transaction under the key failed. Use a new key. */
public class FunctionFailedException extends AbortedException {
  private static final long serialVersionUID = 1;

  public FunctionFailedException(String code, String message) {
    super(code, message);
  }
}

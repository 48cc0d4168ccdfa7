package stampede;

/** A condition was false, or an inserted row existed. */
public class ConditionFailedException extends AbortedException {
  private static final long serialVersionUID = 1;

  public ConditionFailedException(String code, String message) {
    super(code, message);
  }
}

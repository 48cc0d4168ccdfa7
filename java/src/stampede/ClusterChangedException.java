package stampede;

/** The addresses lead to another cluster. The client continues once it is restored. */
public class ClusterChangedException extends AbortedException {
  private static final long serialVersionUID = 1;

  public ClusterChangedException(String code, String message) {
    super(code, message);
  }
}

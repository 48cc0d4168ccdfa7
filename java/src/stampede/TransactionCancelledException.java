package stampede;

/** A status query settled the transaction id or the idempotency key first. */
public class TransactionCancelledException extends AbortedException {
  private static final long serialVersionUID = 1;

  public TransactionCancelledException(String code, String message) {
    super(code, message);
  }
}

package stampede;

/** A read level. */
public enum Consistency {
  /** One serial order with all writes, which respects real time. */
  STRICT,
  /** A prefix of timestamp order, with every acknowledged write of its rows and its client. */
  SNAPSHOT,
  /** Such a prefix from any copy, which may lack recent writes. */
  STALE
}

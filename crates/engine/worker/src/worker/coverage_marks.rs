//! The rare branches and fault points of the worker.

stampede_base::define_marks! {
    BadFrame = "bad frame",
    PartitionMovedBetweenWorkers = "partition moved between workers",
    RandomMoveBetweenWorkers = "random move between workers",
    RecoveryDeferred = "recovery deferred",
    RequestDeferredForSlowClient = "request deferred for a slow client",
    StaleCommandIgnored = "stale command ignored",
    TableQueriedFromPeer = "table queried from a peer",
}

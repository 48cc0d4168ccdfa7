# One scheduler for each worker

## Target design

- **One controller** (`stampede-pacing/src/admission.rs`) measures arrivals and completions. The concurrency limit, the budget of a turn and the refusals all follow from those two rates.
- **One queue** in each worker holds every request that waits, in a flow for each connection and class, served by deficit round robin.
- **One rule** refuses work.
- A turn that spent its budget on large executions is followed by as much time without any.
- A client has one window for each server.

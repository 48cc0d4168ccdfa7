# One client core for five languages

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

One `Call` for five languages, which the simulator runs; JSON messages as the boundary of the bindings.

## Problem

`ClientMachine` held routing and retries, but resends, feeds and scans were async code on tokio's clock and tasks, so the simulator ran none of them.
Python had a second resend loop, twice (blocking and `asyncio`), with status queries that Rust lacked. Several wrong answers came from that layer:
[a committed call reported as failed](../bugs/clients/committed-call-reported-as-failed.md), and writes that an attempt lost or gave to its successor. Three more languages
would have meant three more copies.

Merging the two loops showed that they had already diverged. Rust's `execute_until_settled` counted the timeout of every resend from the start of the call,
so after 5 s of an outage it sent nothing more, for up to 12 hours. No test had an outage that long, because it would take real time. The bug was never released.
The mutation `resend-timeout-counts-from-call-start` restores it.

## The core

| Option | For | Against |
|---|---|---|
| Rewrite calls, feeds and scans as enums inside `ClientMachine` | One style | About 1,000 lines of tested sequential logic become explicit states. Not built |
| Keep them as `async` code, and remove their I/O | The compiler writes the state machine. The simulator runs the public `Client` itself | Nothing in the types forbids a real clock |

The second was chosen. A `Client` is a channel to its machine plus a `Runtime`: clock, wall clock, randomness, timers and tasks. Tokio implements it, and so does the
simulator, in 170 lines. A test runs one faulty history twice and compares the digests, which fails if a call's packets depend on a real clock or generator.

`Call` holds one deadline, one backoff and the doubt about earlier requests. `Attempt` holds a call between its steps, and is consumed by `commit` or `abort`. A language
contributes only a loop that runs the function, and the decision whether one of its own errors is transient. Rust's `run_until_settled` takes a closure that returns a
`Failure`, so it resends after a retryable one without the status queries of the other languages.

## The boundary of the bindings

| Option | Why not, or why |
|---|---|
| Native objects for each operation, as in Python | 530 lines of conversions there, again for each language, and a cgo or JNI call for each field. Not built |
| The binary protocol's encoding in each language | Three more encoders to keep in step with the servers. Not built |
| One line of JSON, then the body of the HTTP API | Chosen. The strict, fuzzed parser already exists, and each native layer is five or six functions |

Each language writes its own JSON, because the standard encoders lose what matters: JavaScript has no 64-bit integer in JSON, Go writes the float 1.0 as `1` and
replaces invalid UTF-8, and Java has none. For Node, the core tags integers above 2^53, so that `JSON.parse` can still read the responses.

An attempt is named by the id of the request that began it, and a write is applied before its call returns. The bugs that once lost writes in Python
therefore cannot be written in a binding: it has no buffer, and an old id reaches nothing.

The profiles at 512 checkouts in flight are flat. No symbol of the JSON parser reaches 1%, and the largest ones are context switches, Node's garbage collector (7%) and `malloc`.

## What went wrong

- **Java's common pool.** Functions that `join` their reads worked in the first tests. With 2,000 at once the pool refused its 257th spare thread, and that
  exception counts as the function's own. The package now has a pool without that limit.
- **One abort listener for each request.** Node warns of a leak at eleven, which one shutdown signal shared by all requests exceeds. They now share a listener.
- **A closed client during a function.** Freeing the session at `close` would have made the attempt's end report "closed", although an earlier request of the call
  may have committed. An open attempt now keeps its session alive.

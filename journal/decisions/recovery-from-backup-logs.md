# Recovery from the backups' logs

Date: 2027-01-06. Area: transactions. Status: current.

Intents and decisions are replicated state, so recovery is ordinary retransmission.

## Problem

A primary dies with thousands of multi-partition commits in flight, some of them on one backup only. Each must
end the same way everywhere within a second, and the partition should not stay closed meanwhile.

## Options

| Option | Why not, or why |
|---|---|
| Merge the backups' logs per transaction, then collect a vote from every partition involved | Needed when a write goes to backups in no common order. It is a second protocol, which runs only after failures and so is the least tested |
| A recovery coordinator asks every participant, and forces an abort where a vote is missing | Fits a commit that is implied by votes. Each participant must then remember what it was forced to refuse |
| Make intents and decisions ordinary replicated records, and let the election choose a log | Chosen. Recovery is the normal retransmission, run at once |

The sources that we opened are listed in [commit-protocol.md](commit-protocol.md). None of the first two was built.

## How it works

The election leaves one log, so "on one backup only" is already settled when the transaction layer starts: the
entry is there or it is not, and nothing derived from an uncommitted entry was ever sent. `Coordinator::new`
then runs each intent's operations to retake its locks, asks each intent's home, and repeats each decision's
`Commit`. That takes time in proportion to the work in flight, and the messages of all partitions share the
writes to each peer. A handover and a restart after a power cut take the same path.

## Details that took thought

- **A new primary does not vote again.** It cannot know whether the vote was sent. It sends an inquiry, which
  waits for replication like a vote and therefore leaves after it. A home that gets an inquiry before the vote
  knows that the vote is lost, and restarts the attempt without waiting for a timeout.
- **Retrying against a dead participant would keep the other rows locked almost all the time**, since each
  attempt takes them again. So the home prepares a participant that has been silent first and alone, and the
  others after its vote. The worker remembers silent partitions, so new transactions do the same.
- **"Old" does not mean "in doubt".** If age alone marked an intent as stalled, every intent would be stalled
  under overload, and waiters would lose their priority just when they need it. An intent is stalled after two
  unanswered inquiries; a live home answers `Running`. Work behind a stalled intent holds back nobody, and
  gives up its intents elsewhere.
- **After a forced recovery, "no outcome" no longer proves "did not commit".** Refusing every id of the
  current client generation would stop all writes for a minute or two. So a request says whether it is a
  resend: first sends execute, and only resends and status queries get `expired`.

Recovery times are measured by `stampede bench failover`; see `docs/performance.md`.

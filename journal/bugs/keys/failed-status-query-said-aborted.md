# A failed or misquoted status query said `aborted`

A model tester of the clients found two ways to get `aborted` for a committed transaction.

| How it showed | Cause | Fix |
|---|---|---|
| A server without a free HTTP connection answered a status query with `503 {"status": "aborted"}`. So did every 4xx, and `transaction-status --json` | One body describes every failed request, and its `status` was that of the query itself | Every failure on the status path, and of the command, has the status `unknown` |
| After exit code 5, the printed `transaction-status` command asked about another key if the scope was `ke$ha` or Thai | The arguments had Rust's debug quoting | They have shell quoting. The command also repeats the retention and the cluster, so that `STAMPEDE_CLUSTER` cannot send it elsewhere |

Tests: `failed_status_query_reports_an_unknown_outcome`, `failed_status_query_prints_an_unknown_status` and
`shell_passes_the_key_and_the_cluster_of_a_printed_command_unchanged`. The fixes cost nothing.

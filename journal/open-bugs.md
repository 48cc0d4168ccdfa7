# Open bugs without an attempt at a fix

Model testers found these, and read the causes from the code. Time ran out before a fix. Each has its script in `reproductions/`.

| Script | Cause |
|---|---|
| `shrinking_rows_exceed_memory`, `deletes_make_no_room`, `freed_memory_blocks_repair` | A page of the store serves one size class until it is empty, and nothing compacts |
| `status_queries_exceed_memory_limit` | A query by id logs an outcome, and is never refused |
| `new_client_accepts_seeds_of_two_clusters` | A new client takes the cluster of the first seed that answers |
| `tls_gateway_cannot_use_proxy` | The gateway authenticates by its certificate, which a proxied connection ignores |
| `http_behind_partial_cut` | A client uses only a partition's own servers as proxies |
| `proxy_through_cut_backup` | A client tries no second proxy while the first is connecting |
| `label_diagnosis_stalls_gateway` | The diagnosis evaluates conditions on the event loop, without the limit on examined bytes |
| `clock_ahead_starves_correct_client` | A regression of [the conversion of clocks](client-clock-behind.md): when the median moves back, queued requests keep ranks in the future. The earlier starvation had no end, so the conversion stays |
| `unreadable_watermark_prevents_start` | As in c14ded4: the watermark has no second copy, and a read error may be transient |
| `export_field_blocks_import`, `json_parser_defects` | `serde_json` reserves that key within a `RawValue`, and serde's derived forms accept arrays |
| `export_exceeds_command_memory`, `slow_backup_pipe_exceeds_command_memory`, `status_misreports_contended_load`, `check_accepts_impossible_failure` | See the scripts |

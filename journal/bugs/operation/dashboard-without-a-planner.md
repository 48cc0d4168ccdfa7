# The dashboard misled without a planner, and a token locked its tab

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without a planner, the page of a frozen server looked current for 8 s | A status then takes up to 3 s, so the page waited for its 10 s timeout | The page then also probes `/healthz` twice a second, and waits 4 s for a status | `dashboard_without_a_planner_detects_a_frozen_server` |
| Without a planner, a removed server returned as `down` | The status used the client's routing table, which never drops a server | It lists the servers that a server's table or a route names | `status_without_a_planner_omits_a_removed_server` |
| After a token with a curly quote and a reload, the form never returned | `fetch` rejects the header, and only status 401 showed the form | The page names the cause and shows the form | `dashboard_shows_markup_as_text_and_reports_a_failover` |

**Cost.** A status without a planner fetches the routing table twice.

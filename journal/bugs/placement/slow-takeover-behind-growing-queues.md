# A takeover behind growing inbound queues took 2.3 s

Date: 2027-01-10. Area: placement. Rule: R51. Status: current.

An append of the lagging primary voided the first election, and an old pong ended the client's search for the new primary.

**Found by** `commits_continue_beside_a_server_with_slow_inbound_links`, once writes needed a fetch. The delay of one server's inbound links grows by 3 s in each second,
so each inbound trip multiplies a request's age by four. With two such trips, single late commits arrived every 0.3 s and hid the slow takeover. With three, the first came after 1.28 s.

| Cause | Cost | Fix |
|---|---|---|
| The primary's outbound links are fast. One of its appends arrived during a pre-vote, and made the candidate a follower again. The voter had already yielded, and refused the next campaign | 185 ms | A granted pre-vote resumes the campaign, if the primary still counts as lost |
| The client's suspicion ended with the pong of an old ping, although a later ping was overdue. It then waited for 580 ms of new silence | Over 1 s | While a ping is 300 ms old, the client checks the routes of its requests at the followers, and resends them to a new primary |

Keeping the link suspected instead also passed, but caused elections in the tests of an overloaded network.

The longest gap is now 860 ms at growths of 300 to 600%, or 980 ms with 40 ms of delay between the two followers. 830 ms of that pass until the lag reaches its threshold, so the margin to P4 is small.

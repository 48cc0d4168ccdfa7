# Equal shares while there is room

Date: 2027-01-10. Area: placement. Rule: none. Status: current.

Servers get equal shares of the copies up to a fill limit, a fuller server gives copies away before it refuses inserts, and the zone rule yields to a lack of room.

## Problem

The planner relieved a server only at its limit, where all of its partitions already refuse growth. With five servers of 1 GiB and one of 256 MiB, 1,166 to 2,955 of about 100,000 inserts failed while the cluster was a quarter full.
The first server with a `--zone` became a zone that needed a copy of every partition. It filled, no copy could leave it, and 40 of 40 inserts failed.

## Options

| Option | Why, or why not |
|---|---|
| Shares in proportion to the capacity | Not built. The load follows the copies, so a server with more memory would get more work. A capacity also varies with buffers and free disk space, which would move copies in an idle cluster |
| Counting only zones that can hold a copy of everything | Not built. The rule would change for all partitions at once as the data grows |
| **A fill limit, and an exception for each copy** | Chosen |

The fill limit is 70% of a server's capacity, or 5 points above the cluster's share, up to 85%. Optional moves stop there, and relief starts 5 points higher, so neither undoes the other.
A lost copy, or that of a server above 90% or at its limit, goes to another zone if no permitted one has room. A drain does not: an operator can wait, and `status` says that it is blocked.

## Results

On real processes, all 100,000 inserts beside the smaller server commit. The server with the new zone ends with 135 of 256 partitions, and no insert fails.

**What failed.** At first each full member chose its target by itself. One that had to leave its zone then took the only free server from one that need not, so moves within the zone rule now come first.

## Open: growth widens the copysets

Evenness replaces one member at a time, whatever copyset results (`growth_keeps_the_scatter_width`, an expected failure). A new server that takes an equal part from each of its zone's servers gains two peers for each.
Keeping the width needs a target family of copysets, and partitions that move to one of them in up to three steps. For one added server, that copies more than its share. Neither was built.

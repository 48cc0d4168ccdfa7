# A move copies the member that it replaces

Date: 2027-01-09. Area: replication and placement. Status: current.

A move duplicates no copy, so it needs no comparison.

## Problem

A move copied a backup and removed the primary, so it [had to compare all three copies](../bugs/placement/move-duplicates-diverged-copy.md) first. That was three more passes over the data,
about half of the move's time, and it waited for a third member that lagged.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Compare during the copy | A source that diverges later is duplicated. The busy members still hash everything |
| Compare after the cutover | The same work, and a fourth copy meanwhile |
| **Copy the replaced member** (R55) | No copy is duplicated, so nothing is compared. That member may be the primary, but its pass for the image replaces its pass for the digest |

The learner reports the origin of its image, because it may substitute another source. Any other origin still needs the comparison.

**Costs.** A move no longer heals a diverged copy: that moves along until the periodic comparison finds it, and can become the primary, as after a handover.
A drain's copies all come from the draining server, which now counts toward their pace.

## Results

| Load | Before | After |
|---|---|---|
| 50 MB during [a sale start](first-second-of-a-sale.md) of the flash mix, three runs of each variant | 0.8 s alone; 1.6 to 2.2 s for three at once | 0.4 to 0.8 s, one or two at once |
| 500 MB at 30,000 writes/s, one core per server, nine moves | 5.3 to 7.8 s | Not measured |

On four cores of a busy machine, three moves of 250 MB at 3,000 writes/s took 0.42 to 0.46 s with memory durability, and 0.9 to 2.0 s with disk. So the target's image writes,
which compress every chunk, are the next limit. With 64 instead of 16 unsynced parts they took 0.8 to 1.1 s. That is one noisy run, and would log up to 4 MiB with the switch, so it was not adopted.

The window was 96 kB plus 100 MB/s for a round trip, which caps a link of 3 ms at 130 MB/s. It now takes 1.5 times the measured rate if that is higher. Its gain by itself was not measured.

## A target that is slower than the writes

The [earlier throttle](../bugs/placement/writes-outpace-move.md) made writes wait, and their queue grew. This one refuses at once (R56), after an image from each member has failed, and only for an operator's move.
In the simulator, with writes at four times the link's rate, the move finishes, and every failure is `overloaded`.

If only the primary's link is slow, a backup's image succeeds, the throttle never starts, and the handover times out. So a cutover that times out [is repeated with the throttle](../bugs/release-0.3.0/cutover-behind-a-slow-link.md).

## A diverged copy can become the primary

Skipping the comparison let a diverged copy move along and take the role, so moves [compare again](../bugs/release-0.3.0/duplicates-outvoted-the-correct-copy.md).

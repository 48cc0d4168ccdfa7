# A late acknowledgement made a server without a copy a member

**Found by** the random seed 657 of the simulator, at 7c217f9a. After a power cut of all servers, the system partition needed `recover --trust-disks`. Nothing was lost.

**Cause.** A move removed a server, which deleted its copy. A repair chose the same server 6 ms later. The acknowledgement of its last append had waited for its disk, and now counted for the new learner, so that became a member at once.
The power failed before its image was complete, and a restart election needs a copy on every member.

**Fix.** The primary remembers the round of its last notice of removal. No acknowledgement up to that round introduces a follower's process.

**Test.** `late_acknowledgement_of_a_removed_copy_makes_its_server_no_member`, which fails without the fix. Other changes had already given seed 657 another run.

**Cost.** A follower whose first acknowledgement coincides with a notice is known one round later.

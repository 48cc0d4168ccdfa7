# After a step of all clocks had passed, `restore --until` omitted commits

**Found by** a model tester of captures. The servers and the backup's storage were 15 s ahead for 3 s. A time just after the correction was refused at first.
Once the time of the step had passed, `restore --until` succeeded and lacked 20 acknowledged orders.

**Cause.** The check for commit times that were ahead (R70) compared the cut with the modification time of its own manifest, and with the present. The first had the same error as the cut.

**Fix.** A manifest is stored before all later ones, so the check takes the earliest modification time among it, the rest of its chain, and the cuts of the next chain. Those from after the correction show the lead.

**Test.** `past_lead_that_the_clock_of_the_storage_shared_is_detected`.

**Cost and limits.** A restore to a time lists the manifests of up to two chains, about 90 requests each on S3. If the storage's clock was behind for a while, the times that it repeated need `--commit-time`.
A lead that has passed stays undetected if neither chain stored a manifest between the correction and the requested time.

## Copies without modification times

**Found by** reading the code. In a plain copy of the backup, the same restore still omitted the commits. In a copy from an archive that resets all times to 1970, it refused every time.

**Fix.** Each manifest ends with the wall clock of its writer, which 0.2.0 ignores. The check uses those times if the modification time is over 5 s from both the manifest's cut and that clock. It ignores a modification time that is over a year before the cut.
The test is `past_lead_is_detected_in_a_copy_without_modification_times`.

**Cost and limits.** For such a copy, the restore reads the later manifests of up to two chains, and a writer whose clock was behind makes it need `--commit-time`.
A copy that was made within 5 s of the cut's time passes for the original.

## Copies of a backup of 0.2.0

**Found by** reading the code. Manifests of 0.2.0 lack the writer's clock, so in a copy without modification times the check found nothing, and the restore omitted the commits.

**No check can detect that lead.** The copy holds only commit times. A step of the clocks leaves the same gap between two cuts as a pause of the backup beside an idle cluster, and a step before the oldest chain leaves none.

**Fix.** The command refuses a time whose manifest has neither the writer's clock nor a modification time within 5 s of its cut, unless it gets `--commit-time`. A restore of the last cut needs no check,
and prints both flags for its repetition. The test is `time_in_a_copy_of_release_0_2_0_without_modification_times_must_be_a_commit_time`. It names the flag on a line of its own, because programs read the time from the end of the first.

**Cost.** Such a copy needs `--commit-time` although its clocks were correct. So does an original at the times that 0.2.0 stored over 5 s late, or if the storage's clock was that wrong. That ends once the retention has removed the chains of 0.2.0.

## Modification times that are early (open)

**Found by** a model tester of the operator's tools. With correct clocks in the servers and the backup process, modification times that were 3 s early refused 10 of 10 times, and the error blamed the commit times.
A storage whose clock is behind causes that, and so does an archive that rounds to 2 s or changes the time zone.

**No check can accept those times safely.** If the servers and the backup process are 3 s ahead of a correct storage, the backup has the same bytes and the same modification times,
and a restore to a true time omits the commits of the 3 s before it. Trusting the writer's clock, or tolerating a lag of the storage, accepts that backup too. Only the operator knows which clock was wrong.

**Change.** The error names the clock that contradicts the commit times, and says to add `--commit-time` if the servers' clocks were correct. The same times are refused as before, so it costs nothing.
`lead_that_only_the_modification_times_show_is_refused_and_names_them` and the expected failure `storage_clock_that_is_behind_refuses_no_time` read the same backup.

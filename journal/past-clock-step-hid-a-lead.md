# After a step of all clocks had passed, `restore --until` omitted commits

**Found by** a model tester of captures. The servers and the backup's storage were 15 s ahead for 3 s. A time just after the correction was refused at first.
Once the time of the step had passed, `restore --until` succeeded and lacked 20 acknowledged orders.

**Cause.** The check for commit times that were ahead (R70) compared the cut with the modification time of its own manifest, and with the present. The first had the same error as the cut.

**Fix.** A manifest is stored before all later ones, so the check takes the earliest modification time among it, the rest of its chain, and the cuts of the next chain. Those from after the correction show the lead.

**Test.** `past_lead_that_the_clock_of_the_storage_shared_is_detected`.

**Cost and limits.** A restore to a time lists the manifests of up to two chains, about 90 requests each on S3. If the storage's clock was behind for a while, the times that it repeated need `--commit-time`.
A lead that has passed stays undetected if the modification times were lost, or if neither chain stored a manifest between the correction and the requested time.

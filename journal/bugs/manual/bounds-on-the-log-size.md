# Two tests of the log's size were loosened

**Found by** a model that checked the history of the fault tests.

**The log on a fast disk** was bounded at 4.5 times the data, and later at 7.0 and 6.5. The first bound described version 0.1.0, which wrote one byte of checkpoint for
two logged bytes. That pace was [halved on purpose](../../decisions/disk-path-cost.md#choices), to write fewer bytes. At a quarter, one cycle logs five times the data, so no correct
server can meet 4.5. The manual promises five to six times, and the tests of a fast and of a slow disk now both require less than 6.0. They reach 5.63 and 5.12.

**The directory** was bounded at 12 segments, or 24,576 bytes in its test, which now excludes `scratch`. With that file it peaks at 24,640 bytes: six segments, 11,840 bytes of
other files and the 512 of `scratch`. So the first bound fails only because of a file that a full disk needs. The test asserts that file's exact length, and leaves the others 448 bytes,
so one more segment fails it. It is unchanged.

# Runs of version 0.2.0 on separate machines

Each section states its question, which was written before the machines were started.

## 64 servers, first run

**Question.** 64 processes saturate a 32-core machine at 100,000 tx/s of `production-sale`, so they cannot show the rate of 400,000, nor
what independent network delays do to a cut, which needs all 4,032 notices in time. Are cuts certified on 64 machines, and what are the latency,
the failures through a sale start, a kill and a zone's repair with 50 GB, and the cutovers? The target names 64 machines of 4 cores. 20 generators carry the 320 clients.

## 64 servers, second run

**Question.** The first run's false suspicions and failed cuts appear neither on one machine nor in the simulator. Have the new failure detector and the
changes to cuts removed them? If strict reads still fail, what does the sale achieve with snapshot reads? The machines are as before.
They also show the highest rate of `flash-sale` on 64 servers, which needs 256 cores.

## 300 one-core servers

**Question.** Above 256 machines this network sets up each pair's path on first use, which broke it in the last run on 950. Loopback has no such cost. Do links that are
opened at a bounded rate let a cold cluster take its full load at once? 300 servers is near the smallest size that shows it. They get the load and the data per server of 950.

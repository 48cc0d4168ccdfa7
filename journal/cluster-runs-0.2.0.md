# Runs of version 0.2.0 on separate machines

Each section states its question, which was written before the machines were started.

## 64 servers, first run

**Question.** 64 processes saturate a 32-core machine at 100,000 tx/s of `production-sale`, so they cannot show the rate of 400,000, nor
what independent network delays do to a cut, which needs all 4,032 notices in time. Are cuts certified on 64 machines, and what are the latency,
the failures through a sale start, a kill and a zone's repair with 50 GB, and the cutovers? The target names 64 machines of 4 cores. 20 generators carry the 320 clients.

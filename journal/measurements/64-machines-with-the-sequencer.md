# The sale on 64 machines, with the sequencer

Date: 2027-01-10. Area: CPU and network. Status: current.

## The questions

The simulator's scale profile is fitted to single runs of release 0.3.0, and it predicts that the new reads, the new scheduler and the sequencer end the failures. Only separate machines can show:

1. Does release 0.3.0 fail again on 64 machines, and not on 16?
2. Does the new code fail nothing there, and how far is its latency from the bare messages?
3. What do the changes without the sequencer gain by themselves?
4. Do forwarded outputs (R17) still gain anything?
5. What fails with 320 clients, and at higher rates?

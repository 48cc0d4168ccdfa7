"""A black-box audit of Stampede's guarantees, through its public clients.

It shares no code with the load generator, the history checker or the simulator.
`docs/audit.md` describes how to run it.
"""

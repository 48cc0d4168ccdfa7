"""Runs a sale on separate machines, and reports where its time goes. See docs/scaling.md."""

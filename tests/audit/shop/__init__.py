"""A shop with warehouses and holds, whose commits are replayed in the order of their timestamps."""

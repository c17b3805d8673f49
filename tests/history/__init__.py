"""Records what clients send and receive during faults and restores, and checks the record."""

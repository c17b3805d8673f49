"""The Python client of Lockstep."""

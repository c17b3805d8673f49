"""Runs a scenario of deploy/scenarios. Only the chart needs more than the standard library."""

"""Scenarios of `scripts/test-promises`."""

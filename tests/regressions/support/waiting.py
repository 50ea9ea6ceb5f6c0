"""Polling for conditions."""

import time


def wait_until(predicate, timeout, interval=0.05):
    """Returns the first true value of `predicate`, or its last value after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def measure_wait_time(predicate, timeout, interval=0.05):
    """Returns the seconds until `predicate` was true, or None after `timeout` seconds."""
    start_time = time.monotonic()
    return time.monotonic() - start_time if wait_until(predicate, timeout, interval) else None

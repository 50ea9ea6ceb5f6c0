"""The arguments of the running case, and its preconditions."""

import os
import shlex
import time

ARGUMENTS_VARIABLE = "SPLITKEY_CASE_ARGUMENTS"
# The arguments of the case's `bug` marker, followed by `--control` in a control run.
ARGUMENTS = shlex.split(os.environ.get(ARGUMENTS_VARIABLE, ""))
IS_CONTROL = "--control" in ARGUMENTS


def get_option(name, default):
    """Returns the argument after `name`, converted to the type of `default`."""
    return type(default)(ARGUMENTS[ARGUMENTS.index(name) + 1]) if name in ARGUMENTS else default


def require_condition(condition, message):
    """Ends the case without a verdict if a precondition of its scenario is false."""
    __tracebackhide__ = True
    if not condition:
        print(f"precondition failed: {message}", flush=True)
        # Unlike other exceptions, it also ends an event loop from inside a task.
        raise SystemExit(f"precondition failed: {message}")


def log_line(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)

"""The exit statuses by which a case's process reports its verdict. Any other status means that it has none."""

PASS_STATUS = 0
FAIL_STATUS = 10

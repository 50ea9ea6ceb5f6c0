# T3: The edge-failure scenario's rate had been lowered

It shares its mechanism with [T2](t2-weakened-checks.md), whose entry has its finder, cause, outcome and test.

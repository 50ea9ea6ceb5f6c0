# H54: The origin refused nothing after an edge lost its cache

It shares its mechanism with [H4](h4-no-refusal-after-edges-die.md), whose entry has its finder, cause, outcome and test.

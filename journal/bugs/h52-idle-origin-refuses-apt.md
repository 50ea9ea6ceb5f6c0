# H52: An idle origin refused one apt client

It shares its mechanism with [H4](h4-no-refusal-after-edges-die.md), whose entry has its finder, cause, outcome and test.

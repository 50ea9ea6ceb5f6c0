# H55: One cold image got cached files refused

It shares its mechanism with [H4](h4-no-refusal-after-edges-die.md), whose entry has its finder, cause, outcome and test.

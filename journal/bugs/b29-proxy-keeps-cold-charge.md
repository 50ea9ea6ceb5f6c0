# B29: Digest responses kept their charge for new content

It shares its mechanism with [H4](h4-no-refusal-after-edges-die.md), whose entry has its finder, cause, outcome and test.

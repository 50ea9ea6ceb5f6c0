# H63: Tail ranges and aborts exempted new files from admission

It shares its mechanism with [H4](h4-no-refusal-after-edges-die.md), whose entry has its finder, cause, outcome and test.

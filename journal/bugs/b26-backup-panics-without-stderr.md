# B26: `backup` panicked if it could not print

It shares its mechanism with [X20](x20-unwritable-warning.md), whose entry has its finder, cause, outcome and test.

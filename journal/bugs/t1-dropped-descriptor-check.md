# T1: A test no longer waited for the release of descriptors

It shares its mechanism with [X21](x21-descriptor-outlives-download.md), whose entry has its finder, cause, outcome and test.

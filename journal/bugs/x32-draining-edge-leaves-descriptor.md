# X32: A draining edge left a finished download's descriptor

It shares its mechanism with [X21](x21-descriptor-outlives-download.md), whose entry has its finder, cause, outcome and test.

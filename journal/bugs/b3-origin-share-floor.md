# B3: The floor of the origin's share exceeds 5% for some traffic (open)

It shares its mechanism with [B2](b2-origin-share.md), whose entry has its finder, cause, outcome and test.

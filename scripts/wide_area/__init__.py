"""The wide-area benchmark. docs/wide-area.md describes its method."""

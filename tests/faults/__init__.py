"""Fault tests with real processes. README.md describes them."""

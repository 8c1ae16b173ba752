"""The Python client and file import."""
